# moved-2: stand-ins brought any number of dear groups out of quarantine in one turn

**How it showed.** By reading, for [keyed-2](keyed-2-dear-acceptance.md), and then in a test that counts work. A device that is reinstated sends a stand-in for each group that it has in quarantine, and the server puts that group in its place.
Twelve uses of a few bytes, of one right with 131,000 runs of units, went into the lane in one turn, and cost the device next to nothing.

**Cause.** Such a group is not checked again, since it had its receipt. But the check is also what charges a use for the row that it rewrites.

**Fix.** Its uses are counted as any others are, with those that are still on their way. So the turn ends after a dear one, and the device waits for its budget. Nothing is refused.

**Since.** One such group could still use any number of rights that were filled in quarantine. Its most scattered ones are now written off first: see [keyed-2](keyed-2-dear-acceptance.md).

**Cost.** A stand-in reads its group's rights.

**Test.** `a_stand_in_takes_as_much_of_a_turn_as_the_uses_that_it_brings_out_of_quarantine`, in the `sync` crate's `sessions/dear_uses.rs`.
