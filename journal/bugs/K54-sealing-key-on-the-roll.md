# K54: a stolen sealing key makes up sales after a restore (partly fixed)

**Found by** the review of known bugs and limits.

**How it showed.** A sale of a million cups, sealed with a key that is on the roll of a server that was shut out, stays out of quarantine after a restore.

**Cause.** The shut-out [keeps that key's credit](../decisions/sealing-keys.md), so that honest tills' sales come back.

**Fix.** A seal also excused a sale from its role, so any device would do as the accomplice, even a gate, and for any site's stock. A seal by a server that is shut out now proves only a right that some edition of the device's role could claim. Any other sale waits in quarantine.

**Cost.** None for an honest till, which has only such rights.

**An attempt at the rest.** We had hosts quarantine every sale under such a seal. On processes the made-up sale was then kept out, but the two tests in which honest tills' sales must come back had not ended after 60 s, where they take under 25. It was dropped. A bound on the size of one right would only make the test pass, since a thief can seal many.

**What is left.** The restored cluster has lost the grants, and the thief's seal has the same key and form as an honest one. So any rule takes both or neither. Leaving sealing keys off the roll is the rule that caused [seals-3](seals-3-restore-after-a-shut-out.md), and so is a bound by the allowance. Only a second server's signature on each seal tells them apart. That makes every claim wait for another server, and does nothing for the seals that tills already have.

Revoking the device ends it.

**Tests.** `sealed_rights::replaced_servers::its_sealing_key_makes_up_no_sale_after_that_restore` is expected to fail. `its_sealing_key_makes_up_no_sale_of_an_item_that_the_device_could_never_claim` failed without the fix.
