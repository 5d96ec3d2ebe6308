# What a gate remembers after a restore

## The problem

The first cut after starting over can lack a void or an entry that a gate had shown ([record-2](../bugs/record-2-gate-forgets-after-restore.md)). A recovery prevents that only until the operator accepts a loss. Reads must follow the cut, or replicas would differ.

## Options

These were reasoned about. Only the last was built.

| option | verdict |
| --- | --- |
| Keep the old rows in the view. | Replicas with the same changes would differ. |
| Remember all rows, and ask servers which were merged and then removed, as [first designed](recovering-from-a-restore.md). | It needs a new message, a salvage's stand-in passes for a merged void, and erasures must find the copies. |
| **Remember the rows that no erasure can change, until a server sends their removal.** | Chosen. It needs no message, and keeps no customer's details. |

The first cut keeps the layers that it replaces, and tidying files the rows that the view lacks as memos. A desk notes the endings that it fetches, which count only once it has started over. Scans and refunds add both to what they read.

After `--go-back` all is forgotten, since the operator means the backup to be the truth. So a device now asks whether its cluster went back even if it has no groups to offer.

## What it cannot do

- A row that `remove-row` took while the device was away, or that a desk had only fetched, counts again after a restore. `forget_day` drops it.
- A desk that stopped watching before the restore, and never opened the order, has nothing to remember.
- Devices of formats 33 and 34 forget.
