# operator-12: a failed export left files of two cuts

**Found by** the test pass on the operator's commands.

**How it showed.** The ledger's disk was full. The export failed, but had already replaced the orders.

**Cause.** Each file was flushed and renamed before the next was flushed.

**Fix.** `OutputFile::finish_together` syncs all the files first. It then removes the earlier ones but the first, so a kill between two renames leaves a file missing, and never an old one beside a new one.

**Test.** `scripts/test-cases operator-12`.
