# former-4: a fifth move deletes what an older backup needs (open)

**Found by** a review of the known issues, which listed it with no test.

**How it showed.** A till sold, and moved five times, with backups between. A backup from before the sale was restored, and the sale was lost.

**Cause.** A device keeps four [spares](former-1-older-backup-and-a-moved-device.md).

**What is left.** No fix was built. Each spare is an open device with a connection, so their number needs a bound, and one that is kept closed cannot follow an erasure.

**Test.** The case `former-4`, which is expected to fail.
