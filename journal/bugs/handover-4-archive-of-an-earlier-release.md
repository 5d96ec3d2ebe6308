# handover-4: after a restore, `erase` knew nothing of an archive that 0.2.0 had made

**Found by** the test pass over the operator's tools.

**How it showed.** 0.2.0 archived a day. The cluster was upgraded, and then restored from an earlier backup. `erase --matching` succeeded and named no archive, but the file still had the buyer.

**Cause.** The directory's file `archives` is new, and only `archive` and `erase` filled it. The cluster's own row of that archive went with the restore.

**Fix.** While a cluster is at format 34, `finalize` and a whole `backup` copy its rows of archives into that file.

**Cost.** Those commands read one page of each day's orders at each site.

**What is left.** If the cluster is lost before any of those commands of this release has run, nothing records that archive.

**Test.** The case `handover-4`.
