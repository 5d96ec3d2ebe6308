# native-1: a restore that tracks renames sold a seat twice

**Found by** a model's test of the native device.

**How it showed.** After `rclone sync --track-renames`, a till said `restored: false` and sold its sold seat again.

**Cause.** The marker's name counts the witness's writes. A closed marker always had the same bytes, so the tool renamed it back.

**Fix.** The marker never has the same bytes again. It grows by a byte in each run and at each witness that it does not bear, and now bears the witness wherever files have creation times. On a file system that is not checked that is still three syncs. Stamping a marker that bears nothing would have taken a fourth. The verdict does not read the length, so no power cut newly passes for a restore.

**Tests.** `test_restoring_tools.py`, and the last of `RESTORES` in `restore_tests.rs`.
