# Blanks in a device's report

## The problem

A [recovery](recovering-from-a-restore.md) ends when every device has reported no loss. Four bugs (rollcall-2, 5, 6 and 8) each showed a device that reported none because it had no record.

| option | verdict |
| --- | --- |
| Keep every stock request until a backup has it. | A cluster with no backups would keep them without bound, and it does nothing for an earlier library's. |
| Note the device's cut at each answer. | A seam's answer does not wait for a cut, so that cut may lack the change. |
| Name every device that was updated after the backup. | Every small cluster would need the flag around an upgrade. |
| **Report each unrecorded part of the past, with a cut that has it.** | Chosen. A device that was put back already finds such a cut by a census, so it is one mechanism. |

Release 0.1.0 left one trace of being put back: the rights of a new holder are not the device's first shape. Starting over leaves the same trace, so both are named.

The cost is always a needless flag, and never a wrong view. A blank heals only in a cluster of format 35.
