# limits-2: a restored copy declined a pending sale that was confirmed

**How it showed.** A restored copy told its app that a pending sale was declined, although servers had its confirmation.

**Cause.** The copy waited for its first cut, and then looked for the row in its view. A row that it did not watch, or whose shape had not come yet, passed for unsettled.

**Fix.** It now reads such a row from its server first, and the sale stays pending until that answer comes. A sale that is settled is dropped without a word, as a watched one is. `abandon` has always read first.

**Cost.** One read for each such sale, one at a time. A confirmation that had not reached the copy's server was still missed, until [limits-10](limits-10-declined-on-one-hosts-word.md).

**Tests.** `pending::a_restored_copy_reads_a_row_that_it_does_not_watch_before_it_declines`, a scripted test of the device.
