# doors-16: a hint voided a ticket whose refund `--go-back` had undone

**Found by** the test pass over the fixes of gates and erasing.

**How it showed.** After `--go-back`, a gate with neighbours called a valid ticket void.

**Cause.** A hint lasts for a day, whatever becomes of its group.

**Fix.** The write that gives groups up notes the hashes of their rows, and their author then retracts those hints. A retraction is the hint with each row twice, so earlier releases pass it on and learn nothing from it. Dropping every hint from before the restore was rejected: that takes dark gates' entries too, and admits their tickets again.

**Cost.** One hint for each that is retracted, and a memo of up to about 1 MiB.

**What was left.** The hint counted while its author was away, if either device was of an earlier release, below format 35, or if it was over half of the largest size. That went with [the flag itself](../decisions/no-going-back.md), and so did the writing of retractions.

**Tests.** The cases `doors-16`, in which an earlier release goes back and retracts.
