# restore-10: erasing by name missed an unfinished archive

**Found by.** The test pass on restores.

**How it showed.** A sale was erased between an interrupted `archive` and its repeat. The only copy kept the buyer, and nothing said so.

**Cause.** Only a search looked for archives, and the archiver never looked for erasures.

**Fix.** The command also looks up the archives of a named sale's day, and fails if it lacks one that may have the sale. Before an archive finishes, and at every repeat, its file is blanked by all of the cluster's records. That covers the erasures of apps too.

**Test.** `scripts/test-cases restore-10`.
