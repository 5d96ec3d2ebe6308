# runbook-2: erasing in an archive took every sale of that name

**Found by.** The test pass on the runbook.

**How it showed.** Two tills had each made a sale named `17`. With `--archive`, erasing that name took both buyers for good.

**Cause.** The command had one way to pick sales on the servers and another for each archive. Only the first refused an ambiguous name, and none saw the sales of the others.

**Fix.** There is one way. The command gathers a name's rows from the servers and from all given archives, and resolves the name over those before it erases. A name without its stamp is also refused while an archive of its day was left out.

**Test.** `scripts/test-cases runbook-2`, with both namesakes in one archive, and with one of them on the servers.
