# rollcall-1: a gate that was updated during a recovery forgot its voids

**Found by** a tester of the new recovery.

**How it showed.** After the flag, the gate admitted a refunded ticket and a used one.

**Cause.** The old library had started over, and notes no end of an era. So the first cut discarded the old rows, and none was remembered.

**Fix.** A device that hears of a recovery while it holds rows and has no bookmark ends the era then. One that is updated only after the recovery has ended is not helped.

**Test.** The case `rollcall-1`.
