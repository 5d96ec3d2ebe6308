# restore-4: after a restore, the stream called an archived sale lost

**Found by** the test pass on backups and archives.

**How it showed.** A late scan of an archived sale was lost to a restore. The stream sent that sale with no parts, so a follower deleted it.

**Cause.** `whole_sales` looked for the day's marker only if a sale still had rows.

**Fix.** A sale of an archived day is never sent as lost.

**Tests.** The case `restore-4`.
