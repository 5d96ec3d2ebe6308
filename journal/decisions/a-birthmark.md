# A birthmark where files have no creation times

## The problem

The [marker](witness-marker.md) is known by its inode and its creation time. With no creation time, a restore that deletes the marker and makes the backup's can get the same inode, and the till then sells its rights again.
Rust's standard library gives no creation time on Android at all.

| option | verdict |
| --- | --- |
| Add the inode's generation, and refuse a witness where there is none | It takes an `ioctl` that Android may deny to apps. We could not try that, and a refusal would keep every phone from opening. |
| The marker's `ctime` | Each rename moves it, after the witness was written. |
| The `ctime` of a file that never changes | A restore that copies only what differs leaves that file alone. |
| **The same, in a folder that is renamed with the marker** | Chosen. Renaming a folder leaves its files' `ctime`, and a restore must make the folder of its own number. It needs nothing but POSIX. |

It costs one more rename for each group, under the same sync, and only where there are no creation times. There a `chmod` or `chown` of that file counts as a restore, which strands rights and sells nothing twice.

## What is left

A witness that an earlier release wrote has no birthmark, and is believed until its first write. A backup by that release, put back with the same inodes, leaves the same files as an upgrade does.

## Other identities

An overlay gives a file of its image a new creation time when it is first changed. The marker's fingerprint was read before that, so the second start passed for a restore too. It is now read from the marker opened for writing.
FAT and exFAT number their files afresh at each mount, and a witness there is refused.
