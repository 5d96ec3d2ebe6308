# trial-1: after a day with no uplink, a refunded pass admitted and was refunded again

**Found by.** A model's test of gates and desks that hear each other.

**How it showed.** A gate that had said `void` said `admitted` 25 hours into an outage, and a second desk paid the refund again.

**Cause.** A page of hints went a day after it last grew, by running time, whether or not its rows had come.

**Fix.** A page ages only while its holder is in step with a server, which the device proves by a read every ten minutes. A page whose rows the view would have and lacks does not go at all. Going for room is the only other way out, and `status` tells of that until the next sync.

Deleting the life altogether was considered. A season's pages would then fill the 24 MiB, and a new, busy gate would lose today's scans to quiet authors' old ones.

A desk that does not watch the gate list cannot tell whether a row has come. It forgets a hinted refund after a day of being synced, if the desk that paid has been away all that time.

**Test.** `scripts/test-cases trial-1`, and the scene `a_hint_stays_through_an_outage_and_while_the_list_lacks_its_row`.
