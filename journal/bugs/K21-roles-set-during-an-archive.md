# K21: `set-roles` missed an archive that ran meanwhile

**Found by.** The design of [the check itself](../decisions/old-gates-and-archives.md).

**How it showed.** A day was archived between the check of `set-roles` and its order. Both commands succeeded, and a reader of 0.1.0 could then scan for the thinned list.

**Cause.** `archive` acts and then checks, but `set-roles` only checked and then acted.

**Fix.** `set-roles` checks again once the roles are agreed. If that fails, it sets them back, and fails.

**What is left.** Servers still make no such check. The command may be killed between its order and its second check, or the reader may take the role in that moment and go offline.

**Test.** None is left. The check and its hole went when gates of 0.1.0 were [no longer served](../decisions/no-live-old-programs.md).

**Options for `K21-killed`, none built.** No order of checks within the command survives its being killed. It could first record the roles that it means to set, for `archive` to heed. But a killed command would then hold up archives, and a site that is cut off from the root would not see that record. Or hosts could refuse an old reader's scans for an archived list, but an offline gate has admitted by then. Either is a new stored state or a new rule in servers.
