# former-4: a fifth move deletes what an older backup needs

**Found by** a review of the known issues, which listed it with no test.

**How it showed.** A till sold, and moved five times, with backups between. A backup from before the sale was restored, and the sale was lost.

**Cause.** A device kept four [spares](former-1-older-backup-and-a-moved-device.md).

**Fix.** There are no spares. A former id [goes only for lack of room](../decisions/keeping-edits-by-room.md).

**Tests.** The cases `former-4`.
