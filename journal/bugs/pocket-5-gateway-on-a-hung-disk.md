# pocket-5: a gateway said that a confirmation had failed, and the sale then stood

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** Its disk hung for over 20 s.

**Cause.** Only JSON lines knew that such a confirmation is in doubt.

**Fix.** Both ask one function.

**Test.** The case `pocket-5`.
