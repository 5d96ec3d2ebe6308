# stress-8: a very large order could not be erased

**Found by.** The stress test pass.

**How it showed.** Sixteen people with 3,200 fields each made a group of 617,040 bytes. The command stopped there, and left the person's other orders.

**Cause.** Erasures were split into groups by their number alone, and the command returned at the first error.

**Fix.** They are split by size too. A sale or an archive that fails no longer stops the others, and the command fails at the end.

**Test.** `scripts/test-cases stress-8`.
