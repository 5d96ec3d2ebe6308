# K122: a till whose disk takes no change sells rights that it gave up (not fixed)

**Found by** the fix of [disk-4](disk-4-given-up-only-in-memory.md), which left it.

**How it shows.** The till hears of a restore, and can record nothing. An operator releases the frozen units. The till is opened again offline, on a disk that works, and sells them.

**Cause.** Its disk is the same as if it had never heard.

**What was weighed.** None of these was built.

| option | why not |
| --- | --- |
| Each open first notes that it may hear of a restore | That open cannot write either. |
| Give up the rights after any run that did not close | The disk shows no such run, and a kill must keep the rights. |
| Rights that expire unless a server renews them | A till could no longer sell offline for as long as it likes. |
| Such a till uploads nothing | Its sales stay on a failing disk, and it still sells its rights. |
| A release waits until each till has synced since the restore | It would work, but servers keep no such record, and a lost till needs a way around it. |

So the till is like one that has stayed offline, which is the risk that `--accept-selling-twice` accepts. Its `sync` does not succeed.

**Test.** `full_disks::rights_stay_given_up_on_a_disk_that_takes_no_change_at_all` is expected to fail.
