# doors-16: a hint voided a ticket whose refund `--go-back` had undone

**Found by** the test pass over the fixes of gates and erasing.

**How it showed.** After `--go-back`, a gate with neighbours called a valid ticket void.

**Cause.** A hint lasts for a day, whatever becomes of its group.

**Fix.** The write that gives groups up notes the hashes of their rows, and their author then retracts those hints. A retraction is the hint with each row twice, so earlier releases pass it on and learn nothing from it. Dropping every hint from before the restore was rejected: that takes dark gates' entries too, and admits their tickets again.

**Cost.** One hint for each that is retracted, and a memo of up to about 1 MiB.

**What is left.** The hint counts while its author is away, if either device is of an earlier release, below format 35, or if it is over half of the largest size.

**Tests.** The cases `doors-16`. `doors-16-away` is expected to fail.
