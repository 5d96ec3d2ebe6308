# thief-1: a till could grow a row without limit, which every host rewrote at each use

**How it showed.** On processes. A till with the shipped role said that it was salvaged, and spent 2^40 units of a right that it had made up. Then it spent 65,536 separate ones among those, again and again. Every group was taken,
and the row of its uses on trust grew by as many runs each time. Nothing stopped that before a row outgrows a frame, and so can be neither copied nor backed up. The till was not charged for rewriting it.

**Cause.** A server bounded the runs in the right's own row. For a right that is not there, that row has only the union of all uses, which was one run. [Lost cuts](lostcut-2-lost-grant.md) have since added two rows beside it, which keep second uses apart, and nothing counted those.

**Fix.** A use of a right that is not there counts the largest of the three rows, is charged for it, and has the right [written off](last-2-scattered-by-twins.md) past the limit. That resets all three.

**Cost.** Two more lookups for each such use.

**Test.** `made_up_rights::second_uses_on_trust_make_no_row_large`.
