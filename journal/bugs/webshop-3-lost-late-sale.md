# webshop-3: the stream kept quiet about a lost sale of an archived day

**Found by** the test pass on connectors.

**How it showed.** A sale arrived after its day's archive, reached a follower, and was lost in a restore. The follower kept it.

**Cause.** The fix of restore-4 took every sale of such a day to be in the archive.

**Fix.** A sale is reported if its own row has gone, which the feed does not have of an archived one.

**Tests.** The case `webshop-3`.
