# Keeping edits by room

## The problem

A device dropped all but its last 4 MiB of edits once any backup had them. A later backup that never left its machine therefore cost an earlier, off-site one 7,000 of 20,005 sales, although their till was alive.
A moved device's former ids had the same fault: once a backup had them, only four were kept, and one that fell behind an erasure was deleted.

## When to drop

| option | verdict |
| --- | --- |
| Once `backup` has run an upload command | It guesses that this file will be the one restored. |
| Once two backups have it, or after some days | The same guess, later. |
| **Only for lack of room, oldest first** | Chosen. It was already the rule for a cluster with no backups, so the fix deletes the other one. |

Servers no longer answer `IsBackedUp`, so a device of an earlier release keeps its edits too, once its servers are upgraded. The root still records the latest backup, for partial backups.

## What it costs

One run on a busy machine, without LTO. A till made 200,000 sales, and a backup had the first 190,000. Another sale was made every 20 ms during each step.

| | empty | 200,000 kept |
| --- | --- | --- |
| its files | under 1 MiB | 39 MiB |
| an open | 33 ms | 118 ms |
| memory after the open | 38 MB | 55 MB |
| the slowest sale, at rest | | 9 ms |
| the slowest sale, during an erasure of its first buyer, which took 3.4 s | | 14 ms |
| the slowest sale, as it started over after a restore | | 562 ms |
| groups uploaded after the restore, which lacked some 10,700 | | 10,697 |

Starting over reads every kept group twice, under the device's lock: to list the runs, and when a cut takes them out again. That is the 562 ms, and it grows with what is kept.

A server already told a device which late groups to skip, unless the session got no cuts. So a device with over 1,024 runs, or a revoked one, uploaded all that it kept. Those get the same `Marks` now, one group short, since they go on only at a receipt.

## A disk that another program fills

Deleting needs room too. With 60 MB kept and the disk then filled, 85 of 200 commits of 100 kB failed. A large device now holds back 32 MiB, and gives that up at the first write that fails.
We first held back 16 MiB, and only a commit gave that up. A filing that failed in the background then let the next turn double, and 15 commits failed in one run of two.
The ballast is taken again once 64 MiB are free. Until then a second filling can fail commits, but by then the device keeps little.

## Former ids

A moved device keeps its earlier edits and its old key in a folder named `former-ID`, and connects under that id too. So it can offer those edits after a restore, and `sync` then waits for that, unless the restored backup has the move. An id that is not among the latest four is visited at each open, after a restore or an erasure, and daily.

| option | verdict |
| --- | --- |
| All stay open | The fewest states. But a touring till would have a connection for every site that it has seen. |
| Closed, and opened after a restore | They would miss erasures, and their certificates would expire. |
| **The latest four stay open, and the others are visited one at a time** | Chosen. |

A visit first ended once its tally of erasures was *at least* the successor's. A tally is a sum of hashes, so six of eight erasures left their buyer in a closed folder. The two must be equal.

A folder is deleted only when the later edits alone fill the room, which is when one ring of them all would have dropped it.

We first meant `sync` to wait for every former id after a restore. One whose old site is out of reach would then have stalled it for good, which the word of a backup used to prevent. Now the root's `$moved/` row does, which any device may read by a whole id.

A former id that has expired or was discarded follows no erasure, as with any such device. It used to be deleted for that, if a backup had it. It now stays, since it can be reinstated.

## The room

Kept edits may take a third of the free disk space, or 128 MiB if that is more. With under 48 MiB free a device keeps fewer, down to 4 MiB. A former id whose edits were deleted for lack of room stays absent in a recovery.
