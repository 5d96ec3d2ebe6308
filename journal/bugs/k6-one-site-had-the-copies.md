# K6: only a batch's own site had a second copy

**Found by** the reading of the limits, which listed it as a trade.

**How it showed.** With six servers or more, a batch that was damaged in every log and was left only in a far server's state could not be given back. The other hosts never caught up.

**Cause.** Far servers merged a chained batch without copying it, to write fewer bytes.

**Fix.** [Every server copies every batch](../decisions/every-server-copies.md).

**Test.** The scene `a_batch_that_is_left_in_one_far_state_comes_back_from_there`, which failed before. It replaces one that left the batch in its own site's seam logs.
