# limits-9: with `--found` and a file that listed only itself, a server founded a second cluster

This was left of [keeping-6](keeping-6-lone-file.md).

**How it showed.** An emptied server stayed a cluster of one, under the real cluster's authority. A till that could reach no other server started over with it.

**Cause.** With an empty disk and that file, nothing told the server that it had peers.

**Fix.** Its identity does. `init`, `restore` and `add-server` end `server-N.pem` with a line that says so, and `--found` then refuses a file with no other server.

**Cost.** None. The line is not signed, since it guards against a slip.

**Test.** `founding::no_server_of_several_founds_a_cluster_of_its_own`.
