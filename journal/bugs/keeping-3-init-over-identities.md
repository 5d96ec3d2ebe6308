# keeping-3: `init` and `up` overwrite a cluster whose authority is kept elsewhere

**How it showed.** With `authority.pem` moved to a safe place, `init` on that directory succeeded. It replaced `cluster.toml`, the passwords and the servers' identities with those of a new cluster.
`up` takes the same path.

**Cause.** A directory without `authority.pem` was taken for an attempt that had been cut short, since that file was written last.

**Fix.** The authority is written first, as `authority.pem.partial`, and named last. A directory that has identities and neither file is refused.

**Cost.** None.

**Test.** `no_new_cluster_is_made_over_one_whose_authority_is_kept_elsewhere`, on processes.
