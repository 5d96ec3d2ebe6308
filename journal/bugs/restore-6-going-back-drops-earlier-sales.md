# restore-6: going back gave up sales from before its backup

**Found by** the test pass on backups and archives.

**How it showed.** A till slept through a plain restore, a backup, and a restore of that with `--go-back`. It then threw away the only copy of sales that were older than the backup.

**Cause.** `$went-back` named only the new incarnation, so every earlier one counted as given up.

**Fix.** A second row, `$given-up`, lists for each such restore the incarnations from its backup's up to its own. Like `$went-back`, it is written whatever the backup's format, and older servers ignore it. A `$went-back` that it does not list keeps its old meaning.

**Tests.** The case `restore-6`.
