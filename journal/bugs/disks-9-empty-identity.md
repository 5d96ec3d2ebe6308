# disks-9: a repeated `add-server` kept an empty identity

**Found by** the test pass on disks.

**How it showed.** After one failed write, the repeat succeeded, and the server refused its file.

**Cause.** The identity was written in place, and one that existed was kept.

**Fix.** Every output goes through [one type](../decisions/one-way-to-write-a-file.md), so the file exists only when it is whole.

**Test.** `scripts/test-cases disks-9`.
