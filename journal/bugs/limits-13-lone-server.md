# limits-13: a cluster of one server gave receipts, and nobody had accepted that

**How it showed.** A receipt promises that an edit outlasts any one server. With one server it means one disk, and no command said so.

**Cause.** `init` and `restore` took a configuration of one server like any other.

**Fix.** No system can keep that promise on one disk. With no receipts, nothing would leave an outbox or reach a gate, since a cut waits for the same disks. So the loss is now the operator's to accept:
`init` refuses one server without `--accept-one-disk`, and so does `restore`, unless the backup is of one server too. A running cluster cannot shrink to one, since each of two servers hosts every scope, and no host can be removed.
A server that is one of several already [founds no cluster of its own](limits-9-lone-founder.md).

Clusters for tests and trials were left out at first. Now `up --servers 1` needs the same flag, and so do the kit and each SDK's `Cluster`, which start three servers by default.
Apps' tests relied on one server for `cluster.sync`, after which each device has what the others had committed. So that now catches up with every host, as a new gateway does.

**Cost.** A script that makes a cluster of one server needs the flag. An app's test runs three servers, and one that relied on `device.sync` to see another device's edits must use `cluster.sync`, as three of ours did.
The JSON request `sync` has a new field, `every_host`.

**Tests.** On processes, `no_cluster_of_one_server_is_made_until_its_operator_accepts_that_a_receipt_means_one_disk` and `up::but_only_if_its_user_accepts_that_a_receipt_means_one_disk`.
In the kit, `a_lone_server_gives_no_receipt` and the two after it. Each SDK has "a cluster has one server only if its test accepts that".
