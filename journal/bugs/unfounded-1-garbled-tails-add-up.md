# unfounded-1: two garbled tails in one seam log counted as a lost disk

**How it showed.** Seed 782418: one voter of the root seam was wiped, and the power then failed again and again before it had rejoined. The seam stayed `Unfounded`, and waited for an operator's force,
although only one disk had lost anything that was synced. Nothing was lost or sold twice.

**Cause.** A start decides whether a memory has lost a synced record by asking two things: is any gap in the log before the spot that is known to have been synced, and is the memory in doubt at the log's end?
It did not ask whether that was the same gap. In the seed, a power cut garbled an unsynced tail in file 5. The next start wrote all the memories again, and synced, so that gap now lay in the synced part, and meant nothing.
Later cuts garbled the unsynced files 10 to 12, which left the memory in doubt. File 5 was still there, so the voter said `has_lost`, which it keeps until it has rejoined. With the wiped voter that made two.

The rule dates from [limits-4](limits-4-damaged-logs.md)'s first fix. A garbled file stays until a checkpoint has its batches since [escrow-4](escrow-4-seam-waits-for-a-force.md), which can make the window longer. It was not measured whether the seed needs that.

**Fix.** For each memory in doubt, the start notes the last record at which it was known to be right. Only a synced gap after that counts. An earlier one has been made up for, by a later record that has the whole memory or shows its log.
If that earlier gap had cost a memory anything, the start that found it said so in the memory that it wrote, and that still holds.

**Cost.** None, and no change of format. A log with an old, harmless gap is now judged as one without it: damage to nothing but its last records is taken for a garbled tail, as limits-4 describes.

**Test.** `tails_garbled_one_after_another_are_not_a_second_lost_disk`, which guards the fail point `old-gap-counts-against-a-garbled-tail`. The seed fails with the old rule and passes with the new, on the same code otherwise.
`two_damaged_seam_logs_stop_the_seam_until_it_is_forced` still shows that two real losses stop the seam.

**Attacked since.** The seam's `tests::damage` starts 5,000 logs ten times each, with power cuts at random, and as many with rot too. No power cut counts as a loss, and every memory that lacks a synced entry says so.
Its entries are only ever appended, and its rot spares the last records. It found no fault in this rule, but the log's list of starts had [the same bug](unread-3-garbled-tail-erases-the-starts.md).
