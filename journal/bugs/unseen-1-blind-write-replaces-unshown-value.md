# unseen-1: a blind write replaced a value that its device had never shown

**How it showed.** In the outside check's run 160750888 a till's sync failed, it set a key, and a gate's concurrent value was lost everywhere (promise 16).

**Cause.** Since bed207d5 a transaction runs on the latest state, and a write named every version there, also those of cuts that were not synced, and so not shown.

**Fix.** A write replaces the versions that are shown, or that an app has read. A transaction that has read another writer's unshown version replaces all, since it has seen that version's causes too.

**Left.** A commit that the ring has room for is still taken after a failed sync, and waits. 7ae7b907 had no check for that either, and one would refuse commits for up to a second after there is room.

**Tests.** `a_write_replaces_a_value_only_once_that_is_shown_or_read`. The simulator's model takes a write of a held key to have read it, so its workload now makes that read itself. It has no model of blind writes to held keys.
