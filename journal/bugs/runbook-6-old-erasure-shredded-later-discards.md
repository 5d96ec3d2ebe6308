# runbook-6: an old erasure destroyed sales that were discarded later

**Found by.** The test pass on the runbook.

**How it showed.** After any erasure, a restarted server removed the contents of a sale that had only just been discarded, so the discard could not be undone.

**Cause.** Hosts shredded every discarded group whenever the tally differed from the one in their memory, which was 0 at each start. Storing that tally would only have moved the loss to the next erasure of somebody else.

**Fix.** A discarded group is shredded only if it has what is erased. Hosts do that when a [lasting erasure](../decisions/erasures-that-bind.md) binds one of its rows. The command reads the discarded groups, and names each that has the person with the new call `ShredGroup`. On a cluster of format 34 it must still shred the whole home's discards, but only once it has found the person there.

**Test.** `scripts/test-cases runbook-6`, which has a restart after an old erasure, and a new erasure of somebody else.
