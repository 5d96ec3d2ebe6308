# Short backups, pipes, and a mark that founds once

**Problem.** A backup with `--accept-missing-edits` replaced a whole one, and did not say what it was. Backups could not be piped. No one command line served a server for life: a restored cluster that started under the shipped unit never elected a leader, while `/readyz` said `ok`.

**Short backups.** A new field on the label would have made a format that the last release cannot restore during an upgrade. A note in the cluster's directory, which there was, does not travel with the file. A short backup is now labelled as a partial one that has every scope and no log. Both releases read that, and the rules for replacing files and excusing revoked tills already covered it. The note is no longer written.

**Pipes.** A write succeeds once its bytes are in the pipe, and a small backup fits there whole. So the command waits until the pipe is empty. Even then an upload can fail, which is why `--pipe-to` exists: only it can tell, and only it can kill an uploader before that stores half a backup. The alert goes by a date in the cluster, and not by a file on the cron host, so it also fires if that host is gone.

**Founding.**

| where the mark is | an emptied disk |
| --- | --- |
| in `server-N.pem` or `cluster.toml` | founds again, since those outlast the disk |
| nowhere: an order `cluster found` | is safe, but it is one more command, and a new message for servers that have no leader |
| **in the data directory** | has no mark. A restore already left the file `reserved` there, so `init` now does too, and the first start removes it. |

A copy of the mark founds again, exactly as a second `--found` did. No server can tell, so the commands and the runbook say to move it.

**Tried while a till sold,** on three servers with a backup of 64 MB. An uploader that stalled for 45 s still got an intact backup. When a server was killed midway, the command failed and the uploader stored nothing. The next backup restored all 2,520 sales that had had receipts before it began. In single runs on a busy machine, a piped backup took 1.7 to 2.6 CPU-seconds and a file 1.8 to 3.4, `--verify` 0.3, and a restore 1.6 from either.
