# record-5: after a restore, `sync` succeeded with sales on no server

**Found by** the check of clients' records against the promises.

**How it showed.** A till that had yet to hear of a restore was asked to `sync`. That succeeded with about 1,900 of its 2,000 sales unsent.

**Cause.** `Device::sync` checked once, at its start, that cuts had covered its groups. Those were the lost cluster's cuts.

**Fix.** It checks again after the server's answer, and repeats until both hold together. Every SDK, the gateway and the commands call that one function. Giving up groups for `--go-back` now wakes a `sync` that waits for them.

**Tests.** `syncing::a_sync_across_a_restore_ends_only_once_the_restored_cluster_has_every_group`.
