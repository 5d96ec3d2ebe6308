# design-17: `restore --config` wrote a `cluster.toml` with no roles

**Found by** a reading of the code for classes of mistake.

**How it showed.** After a restore with the founding file, `token` said that the cluster had no role named till.

**Cause.** The servers got the backup's roles, and the new file only those that `--config` listed.

**Fix.** Each role that the file leaves out is added to it, in its latest edition.

**Tests.** The case `design-17`.
