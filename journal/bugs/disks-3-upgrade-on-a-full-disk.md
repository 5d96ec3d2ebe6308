# disks-3: a till that was upgraded on a full disk missed a restore

**Found by** the test pass on disks.

**How it showed.** The till got room and sold 14C. A backup from 0.1.0 was put back in place, and sold 14C again.

**Cause.** Only an open moved a witness of format 33 to a new file, and it ignored a failure. The first write then made the old file look moved.

**Fix.** The move is part of the first sync with a witness, which fails without it. The head says whether an earlier format has used the file, so folders of format 34 that skipped the move make it too.

**What is left.** An open that has no room for `device.key` still leaves that spare to the next open.

**Tests.** `a_backup_from_before_an_upgrade_on_a_full_disk_is_noticed`.
