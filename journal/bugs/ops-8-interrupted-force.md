# ops-8: a force of the root that was interrupted let a stolen device back in

**How it showed.** A revocation died with two of the root's voters. `force-seam` said that it would repeat it, and was killed once the force had begun. Run again, it had nothing to force. The device was in good standing, and `cluster.toml` no longer had the revocation.

**Cause.** What [a force repeats](recovery-7-lost-revocations.md) was only in that command's memory, and the next command wrote the forced placement over the file.

**Fix.** Before it forces, the command keeps that configuration as `lost-orders.toml`. It, or the next command that finds the root at work, repeats what the cluster lacks of that, and then deletes it. `show` only says that it is there.

**Cost.** The command's words about lost orders are now on standard error. `restore` did not read that file, which was [keys-5](keys-5-restore-ignores-lost-orders.md).

**Test.** `lost_rulings::the_orders_that_a_force_loses_are_repeated_although_its_command_was_killed`.
