# limits-13: a cluster of one server gave receipts, and nobody had accepted that (partly fixed)

**How it showed.** A receipt promises that an edit outlasts any one server. With one server it means one disk, and no command said so.

**Cause.** `init` and `restore` took a configuration of one server like any other.

**Fix.** No system can keep that promise on one disk. With no receipts, nothing would leave an outbox or reach a gate, since a cut waits for the same disks. So the loss is now the operator's to accept:
`init` refuses one server without `--accept-one-disk`, and so does `restore`, unless the backup is of one server too. A running cluster cannot shrink to one, since each of two servers hosts every scope, and no host can be removed.
A server that is one of several already [founds no cluster of its own](limits-9-lone-founder.md).

Clusters for tests and trials need no flag, since apps' tests and the SDKs' `Cluster` rely on them: the kit's, and `seamline up --servers 1`, whose help and welcome now say what a receipt means there.
Devices are not told. On such a cluster a receipt still means one disk.

**Cost.** A script that runs `init` for one server needs the flag. None of ours does.

**Test.** `no_cluster_of_one_server_is_made_until_its_operator_accepts_that_a_receipt_means_one_disk`, on processes. For the kit's one server, `a_lone_server_gives_no_receipt` is still expected to fail.
