# limits-5: a tampered till replaced its own received row with no alarm

**How it showed.** A till that may only create a key wrote it again in the same run: through a host that had not merged the first write, in a scope that its server does not host, or in quarantine.

**Cause.** Only the server that took the upload looked the key up, and it did not have the row. The merge knows no roles.

**Fix.** That server's [remarks](device-11-early-version.md) name the device, and the edits that are creations. Every host that merges one into a row with a value raises `SecondCreation`, and logs the device and the key. The alarm is raised nowhere else.

**Cost.** The format changes. Each group with a creation, and so each ticket sale, has about 25 more bytes in the lane before compression. The first value is still replaced: the log has it until it is pruned.

**Tests.** `a_row_that_is_rewritten_where_its_server_cannot_see_it_raises_the_alarm`, on real processes, and `a_creation_that_replaces_its_own_runs_row_is_noticed_by_the_merge` in the store.
