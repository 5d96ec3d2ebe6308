# uncovered-1: hosts that start with a newer file all delete their scope

**How it showed.** A site's three hosts had not heard of the cluster's first change, and started with the `cluster.toml` that it wrote. Each dropped the scope within a second, on a sound disk.

**Cause.** The founding placement was never stored. A later file gives version 0, which wants no scope anywhere, and each host saw that the other two still had it.

**Fix.** A server stores the placement as it is founded, and drops nothing under version 0. See also [deletions-1](deletions-1-edited-file.md).

**Cost.** An address in the founding file can no longer be corrected by editing it, as the runbook already said.

**Test.** The scene `a_site_that_is_cut_off_keeps_its_scope_when_it_starts_with_a_newer_file`, with the fail point `any-file-drops-scopes`.
