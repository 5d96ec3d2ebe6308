# A backup of one side of a partition

## The problem

While a region was cut off, no backup could be made on either side. A backup of only the scopes in reach cannot simply be laid beside an older one: a sale
that edits two scopes would be in one and not in the other.

## Options

The first two were reasoned about, and not built.

| option | verdict |
| --- | --- |
| Rows only, and refuse unless no group since the older backup spans both files. | Under trade it always refuses, since sites and the root share groups all the time. |
| Rows only, and let devices fill the gap. | Half a sale shows until its till is back, and for good if the till is lost. |
| **Rows, and the log's groups for every scope that has a host away.** | Chosen. Every server logs every batch, and a partition stops the floor, so the log has the whole outage. |

The union of two cuts is a cut. So a restore takes any number of files, and [plans](../../crates/control/src/backup/plan.rs) for each scope whose rows to take and whose logs to merge.
It needs no case for "whole and partial" or "two sides". The price is one pass over the outage's log, whose time we have not measured at four hours.

## What an operator has after four hours

Last night's whole backup, a partial one, and perhaps one from the other side. Two sides always make one cut. But if the region is gone, only last night's file has its scopes,
and logs were pruned to 64 MiB, or some 130,000 sales. That case, the one that matters most, would nearly always have refused.

Raising `log_bytes_min` would cost every cluster disk, backed up or not. Instead servers [keep the log](../../crates/control/src/retention/backed_up.rs) back to the latest whole backup, up to a quarter of
`log_bytes_max`, or about a million sales by default. They stop after 36 hours, because a log has erased customers' details, and when the disk is short.
The cut is recorded as the backup begins too, or the log could be pruned past it before the file was whole. Where the restore refuses, the whole backup restores by itself, and devices bring back the rest.

## Found on the way

A whole backup was recorded over the root's line, which a server closes once it has been idle for long. So a long backup could leave no record, and devices went on keeping their groups.
We found that by reading. The record now takes a new line.

`--partial` first tries for a whole backup. Begun in the first seconds of a partition, that attempt waited for the other side and failed the command. It now falls back.
