# platter-2: `release` freed a seat whose parked sale had a receipt

**Found by** a model's test of disks.

**How it showed.** A sale was parked at a far host and its neighbour. The neighbour went down and the far host lost its disk. `release` then passed its census, and the seat got a second buyer.

**Cause.** A notice must be closed behind its last parked group. The restarted far host closed its old one without them, and a census of one home counts no far host while there is no notice.

**Fix.** It closes a notice of an earlier start only once its own census has heard every log. Counting a restarted far host as a giver of receipts would not do: it can close the notice and then fall silent too.

**Test.** The case `platter-2`, and the fail point `emptied-far-host-closes-its-notice`.
