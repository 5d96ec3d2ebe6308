# kept-2: during an upload, one bad bit in each seam log stopped seams that had decided nothing

**How it showed.** In the simulator, ten tills uploaded 2 MB a second while no seam decided anything. All servers crashed, and one bit was flipped in each seam log. The seam then waited for an operator's force.

**Cause.** A quiet seam log loses nothing to one bad record, because all the memories are written again in every lull. Since [escrow-4](escrow-4-seam-waits-for-a-force.md), each 256 KiB of batches is written in a record of its own,
and that counted as a change, which put the lull off. Nothing says what a bad record was, so each of those megabytes might have been a decision.

**Fix.** Batches that have no change to go with are written as a lull's record is, with all the memories.

**Cost.** The memories are written once more for each 256 KiB of such batches.

**Test.** `one_bad_bit_among_the_batches_of_each_quiet_seam_log_stops_nothing`, which guards the fail point `batches-put-the-lull-off`.
