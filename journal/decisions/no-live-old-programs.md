# No live programs of formats 33 and 34

**Problem.** A quarter of the known losses and wrong answers, 26 of 100, came from old formats. [Upgrades](upgrades.md) let a cluster run unfinalized for ever, and let old apps and commands stay. So each new feature also had an imitation for them: restated rows for old gates, checks for old gateways before an archive, a census made of single questions, a guess at old commands from the order of tags. Each imitation had holes, and some flaws were in the old program's own code.

| option | why not, or why |
| --- | --- |
| Mend each imitation. | Tried for a whole release. Most fixes needed a new format, and so left the old one's bug open. |
| Keep old devices out of `nearby` too. | Its protocol names no format, so that would cut off devices of format 35. Hints only help an old gate. |
| Reach format 35 by a rolling upgrade and `finalize`. | A server must then still run at 33 and 34, so no branch could go. |
| **Speak nothing below 35, and raise old data at a start, behind a flag.** | Chosen. Seamline has no real fleet yet, so this is the last cheap moment. |

**The raise** is the two durable writes that `finalize` has a server make, before any volume is opened. A server that was killed between them is refused again without the flag. Afterwards it is in the state of one that crashed just after `finalize`, which was already safe, and seams run their backfills as they do then. The flag exists because there is no way back, and because the first raised server cuts the old ones off.

A device takes format 35 from its first open, with no word from a server. It can deliver to no other cluster.

**Old commands and backups.** A command of 0.2.0 could `accept` a sale after a backup and note nothing, so a recovery ended as whole without that sale. A backup must therefore say whether such commands could still connect.

| option | why not, or why |
| --- | --- |
| `finalize` writes one row. | A cluster of format 35 has nothing to finalize, and no message says what a server refuses. |
| `backup` probes each server's handshake. | It knows nothing of a server that is away, and the file has no place for the answer. |
| **Each server writes its own row at its start, once in each incarnation.** | Chosen. Founding, raising and a rolling upgrade all get it with no step, and one member on an older build withholds it. |

A backup that lacks any member's row excuses no revoked till, and its recovery needs the flag.

**What is left.** An operator can roll a server back after such a backup, and then use a command of 0.2.0 on it. That build writes nothing to say so, and neither does the command, so the restore sees the same files as if nothing had happened. Only forbidding roll-backs would close that. The runbook says to use no such command.

**Wrong guesses.**

- That commands need only stop offering old formats. A server of the build before agrees format 35 with a caller that offers nothing else, even while its cluster is at 34. A command would then have sent orders that other members cannot read. So a command still names the old formats, and hangs up if a server picks one.
- That all of `crossings.rs` could go. A device that ran 0.1.0 may still store rows that a server restated, and live queries use the same rule.
- That every backup could list the archives of 0.2.0, as `finalize` did. A recovery shows no order, so a backup during one leaves that to the next.

**From now on,** a feature that needs a new format is refused until `finalize`, and never imitated.

**Tests.** `testing/cases/test_raising.py`, and `crates/store/src/storage/tests.rs`.
