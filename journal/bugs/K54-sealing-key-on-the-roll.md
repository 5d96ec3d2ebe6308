# K54: a stolen sealing key makes up sales after a restore (open)

**Found by** the review of known bugs and limits.

**How it showed.** A sale of a million cups, sealed with a key that is on the roll of a server that was shut out, stays out of quarantine after a restore.

**Cause.** The shut-out [keeps that key's credit](../decisions/sealing-keys.md), so that honest tills' sales come back.

**Options,** none of them built. The restored cluster has lost the grants, and the thief's seal has the same key and form as an honest one. So any rule takes both or neither. Leaving sealing keys off the roll is the rule that caused [seals-3](seals-3-restore-after-a-shut-out.md), and so is a bound by the allowance. Only a second server's signature on each seal tells them apart. That makes every claim wait for another server, and does nothing for the seals that tills already have.

Revoking the device ends it.

**Tests.** `sealed_rights::replaced_servers::its_sealing_key_makes_up_no_sale_after_that_restore` is expected to fail.
