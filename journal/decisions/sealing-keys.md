# Seals that outlive their server's shut-out

**The problem.** A shut-out voided every seal that its server had made, since a stolen key file makes the same bytes. Restoring a backup from before a `replace` then quarantined honest tills: [seals-3](../bugs/seals-3-restore-after-a-shut-out.md).

**Options.** Only the first and the last were built.

| option | verdict |
| --- | --- |
| Tills have their used-up rights sealed again (5200e0cc) | The audit quarantined 6 devices in place of 11. It cannot help an offline till, nor a retired right. |
| A member countersigns any void seal whose cut it has | Unsound. The stolen key can name any cut. |
| A seal that says "no unit is out on this right" | It needs a new rule of merging, and does nothing for an offline till. |
| Take void seals within the allowance of format 33 | The stolen key makes up rights again, and a busy honest till exceeds the allowance. |
| A shut-out lists every right since the backup | It reads every right of a season, and misses the retired ones. |
| Two servers sign each seal | Every claim waits for a second server. |
| **Sign with a key that no disk has** | Chosen. |

**The choice.** A server draws a sealing key as it starts, and its key file vouches for that. At its first device of format 34 it writes the key's print into the root, as `$sealer/`. A shut-out already calls a roll of the devices that the server enrolled, and keeps that in `cluster.toml` for a restore. The prints now go on the same roll.
So the key file can vouch for new sealing keys, but after the shut-out it can put none on the roll.

**A thief who had the running server,** or used its key file as a peer before the shut-out, may have a key that is on the roll. So such a key proves only rights from before a restore, and never one of a lost cut, which a thief can claim at any time.
That thief could already write a right of any size for an enrolled device, have a member seal it, and wait for a restore. What is new is that the right can be chosen afterwards. Revoking the device ends either.

**Cost.** One row and one mark for each start of a server. 65 more bytes in a connection's first seal, and for each right that a device keeps. No sale or claim does more work. Checking a seal's key recovers a public key, once in each upload that shows it, off the store's thread.

**What it deleted.** The device's walk through its table of seals, and the advice to take a backup after each shut-out. A device still asks for fresh seals of the rights that it holds, for a lost cut.

**What is left.** A seal is void if the roll lacks its key: the roll was full, the server had started 1,024 times since, or it was shut out only after a restore had lost the record of that start. Its sale then waits in quarantine, as before.

**Guessed wrong.** That an offline till could not be helped without a second signature. And the checker of seals remembered a true root by its server alone, so a seal by a fresh key would have vouched for a copy that named a key on the roll. It now remembers the key too.
