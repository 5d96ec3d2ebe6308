# Which commands need a flag

**Problem.** `discard`, `remove-row` and `vouch` each lost or doubled a received sale on real processes, with no flag and no alarm.

**A flag on every call** is the simplest. But scripts then always pass it, and it stops nobody. So each command first finds out whether anything is at stake, and says what.

| command | needs its flag | does not |
| --- | --- | --- |
| `discard` | The device has groups in quarantine, or its home is out of reach. | The quarantine is empty, or the role could only ever write scans. |
| `remove-row` | The row exists. | It is too large to be read whole, which the command is for, and is in no book. |
| `vouch` | A server cannot rule out that its disk is an old one. | Its files are the very ones that it wrote, under the same boot. |

A discard reads 2,000 groups to say what they are, and counts the rest. One call for each of 600,000 runs would take minutes.

**A vouch.** With one voter dead, the other two cannot tell an old disk from a true one by its bytes: the decision that would show it died with the third. Options, all reasoned:

- Ask for the flag only if one of the two is vouched for. That is no safer: both can be restarted, with one of them rolled back.
- Compare inodes. That catches copies, but a machine's snapshot keeps them, and that is how servers are usually restored.
- Compare inodes, change times and the kernel's boot id. A snapshot of a machine needs a boot. This was chosen. Its price is that a true power cut needs the flag too.

The note is written once a server is repaired, and removed by a start that doubts it. Writing it at every start would let a second restart wash a copy clean. It needs no sync, since a lost note only raises doubt.

**Guessed wrong.** The first version used the directory's stamp to notice files that were overwritten, but `finalize` rewrites the stamp. It also skipped the check for a server that was still recovering, although the command repeats a refused vouch for two seconds.

**What remains.** A file system that is rolled back beneath a running kernel, or the seam log's files alone replaced by plain copies, passes without the flag. To sell a unit twice, that also takes the loss of a second voter's disk, and an operator's false word.
