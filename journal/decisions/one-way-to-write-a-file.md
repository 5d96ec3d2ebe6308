# One way to write a file

## The problem

A backup, an archive, an export, the list of erasures, the address book and the cluster's directory each had their own draft and rename. Each lacked a different guard, so [archives](../bugs/design-3-outputs-destroy-an-archive.md) and [backups](../bugs/operator-7-backup-replaces-a-fuller-one.md) were destroyed. They now share [`OutputFile`](../../crates/output/src/lib.rs).

## The draft

| option | verdict |
| --- | --- |
| A random name | A killed run leaves customers' details behind for good, and two `erase` commands on one archive could undo each other. |
| No name, with `O_TMPFILE` | Only some of Linux's file systems have it, and it locks nothing. |
| A fixed name, taken over if it has the right header | A finished archive has that header too. |
| **A reserved name, made afresh and locked. One that was left is unlinked.** | Chosen. No output may have such a name. |

## What may be replaced

| file | replaces |
| --- | --- |
| any | an empty file, as `mktemp` makes |
| a backup | a backup of its cluster, all of which it has |
| an archive | the same archive |
| an export | any export, known by its header or its first line. It can be made again, and scripts reuse one name for several tables. |

We first meant to refuse every backup of an earlier incarnation. That would stop the nightly backup after each restore, just when it matters, so `restore` notes what it began with.

## What a file system must offer

Only a plain rename. We first required a rename that refuses to replace, or else a hard link, and so wrote no backup to exFAT or a cloud mount. Both are now only tried.
An export of several files deleted the earlier ones before it renamed its own. It now sets them aside, and a failure puts them back. `-` is refused as a name, except by `export`, which streams.

## What is left

On a file system with no locks, two runs at once are not kept apart. Files that are only appended to, such as `tags`, do not use this type.
