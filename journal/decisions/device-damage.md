# Damage on a device must not read as absence

**Problem.** Two flipped bits, each reproduced on a real till. One in the middle of a killed device's journal left 50 of 200 saved groups, with no error.
One in a block's `first` column, which had no checksum, left 207 of 400 sales, and the till confirmed unit 207 a second time. The checksums had been
put on what was read. Nothing vouched for what was *not* found. And where damage was noticed, nothing could get the outbox out.

**The database.** These options were only reasoned about.

| option | why not |
| --- | --- |
| Add `first` and `last` to the block's checksum | Stops that one bit. A damaged index or page still hides a whole block. |
| Keep the outbox's last number, and check it at opening | Guards one table. A hidden block of rows can hide a spend as well. |
| Keep a sum of all checksums, and check it at opening | Every open reads the whole file, and later damage goes unseen. |
| **Blocks' spans cover all keys, and have a checksum** | Chosen. Every lookup proves its own answer, also "no such key". |

A test flips a bit in every used byte of a database, and reads every key: the answer is right, or it is an error.

**The journal.** A torn record and a damaged one look alike. "An intact record follows it" does not tell them apart, because a power cut can keep a later
unsynced page and lose an earlier one, and a till must open after a power cut. It also misses a damaged last record and a truncated file. So the journal notes
how far it is saved: in each later record, and in a file that is rewritten after each sync. Syncing that file too would close the last gap, which is damage to the
final record just before a power cut, but would give every sale a second sync. We left the gap, and the runbook names it.

**Fail, or go on?** Going on by itself as a restored copy would keep the till selling, but would strand its rights and drop sales with only a flag to say so.
So opening fails, and `salvage` is a call of its own. It needs no network, so an app may make it at once, after telling somebody.

**Gaps in the outbox.** Servers take a run's groups only in order. Committing the survivors afresh under a new run would merge twice any that had already been
uploaded. So they keep their dots, and each lost group gets an empty stand-in, which is held back until a cut has shown that the servers lack that group.

**The key.** We flipped 300 random bits, one at a time, in the database of a till with 400 offline sales, and salvaged each. At first 16 flips destroyed the block with the
device's key, so that nothing could be uploaded. With a second copy at the far end of the keys, none did: 127 flips were harmless, and the other 173 kept at least 376 groups.

## What a salvage keeps and waits for

A group that no server has is on the disk twice, so it is lost only if both copies are damaged. That holds for the first 32 MiB of such groups, which is some tens of thousands of sales. A full disk or a power cut can leave one copy, and so do a salvage, a restore of the cluster and an earlier release. Groups after a lost one are kept, and memos may be damaged like any row. The key has a further copy in `device.key`.

A salvaged device's uploads wait until all hosts of its home are in touch, since one may have a group that the device has lost. If the home has ever moved or been forced, all other servers but one must be in touch too. If the home has a far host, so must most members.
