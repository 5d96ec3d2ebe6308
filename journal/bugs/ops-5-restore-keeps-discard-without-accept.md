# ops-5: a restore kept a discard, and lost the acceptance before it

**How it showed.** A stolen till's honest sales were in quarantine at a backup. They were accepted, the rest was discarded, and the cluster was restored. The sales were back in quarantine, and `accept` said that they were discarded, which is final. They had receipts, and were in the backup.

**Cause.** Since [recovery-7](recovery-7-lost-revocations.md), `cluster.toml` carries a discard across a restore. Nothing carries an acceptance.

**Fix.** If the backup has unmerged groups in quarantine of a device that was discarded later, it comes back only revoked. `restore` names it, and says to accept and discard again. So does the command that finds [every disk rolled back](ops-1-rollback-locks-operator-out.md).

**Cost.** Until then that device can upload into quarantine again.

**Test.** `procedures::what_was_accepted_before_a_discard_can_be_accepted_again_after_a_restore`, and `what_was_accepted_before_a_discard_can_be_accepted_again_after_a_rollback`.
