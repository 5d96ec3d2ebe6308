# seals-3: after a server was replaced, restoring an earlier backup quarantined honest tills

**How it showed.** [An audit](../runs/a-check-of-the-season.md) replaced a server between its backup and its restore. Eleven devices went into quarantine, and their `sync` did not end until `cluster accept`. Nothing was lost.

**Cause.** `replace` shuts the old server out, which voids [its seals](../decisions/signed-seals.md). A till asked for fresh seals only of the rights that it still held. The restore lost the rights that it had used up, so its sales on those had no proof.

**Fix.** We had taken it that a used-up right cannot be sealed again. But such a right is only hidden from its device: its row stays until every unit has come back.
So a device now goes through its table of seals, and asks again for each that is void. It does so when it hears of a shut-out, and once in each run after one. A step reads at most 256 seals, and then waits for the server's answer.

Servers have not changed, so a thief gains nothing. A server seals a right from its own row, and is not even shown the old seal.

**Tests.** `sealed_rights::renewed_seals`, and the scripted `after_a_shut_out_a_device_asks_once_for_each_used_up_right_however_many_the_server_lacks`.

**What is left.** A till is still quarantined, until `cluster accept`, in two cases. A backup after the shut-out avoids both, and the commands that shut a server out now ask for one.

| case | why | what would end it |
| --- | --- | --- |
| The till was offline from the shut-out until the restore, or had not finished asking. | No server has the right, and the stolen key can make the same bytes. | Only a second server's signature on every seal, which each claim would wait for. |
| All that it sold of a right was refunded or voided, and the rest handed back, before it asked. | That right is retired, so no row is left to seal. | A seal that says only "no unit is out on this right", with which a sale is merged and takes no stock. That needs a new rule of merging, since a lender is told of every sale on a right from before a restore. Or a seam could retire no right that has sold until a backup has it, which keeps rows for ever in a cluster with no backups. |

So that audit still fails with the same seed: six devices were quarantined. In each case the record has a later request to refund or upgrade the first sale that was held, which fits the second row.

**An unsound fix.** A member could countersign any void seal whose cut it has. But the stolen key can name any cut, so a thief would get true seals of made-up rights.
