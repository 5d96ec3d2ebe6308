# unseen-1: a blind write replaced a value that its device had never shown

**How it showed.** In the outside check's run 160750888 a till's sync failed, it set a key, and a gate's concurrent value was lost everywhere (promise 16).

**Cause.** Since bed207d5 a transaction runs on the latest state, and a write named every version there, also those of cuts that were not synced, and so not shown.

**Fix.** A write replaces the versions that are shown, or that an app has read. A transaction that has read another writer's unshown version replaces all, since it has seen that version's causes too.

A commit also fails from a failed sync until one succeeds, which is up to a second after there is room (promise 43). The simulator allows that refusal.

**Left.** A commit before the first failed sync waits, where at 7ae7b907 it failed.

**The rest of it.** A read that was still waiting for its sync counted as made, although it falls back to what is shown if that sync fails. A write sent behind it then replaced a value that no answer had.
Now `read_latest` marks no version as read, and nor does a write's own check for a set under its key. `a_read_that_has_not_answered_lets_no_write_replace_what_it_found` holds the disk still to show it.

**Tests.** `a_write_replaces_a_value_only_once_that_is_shown_or_read`. The simulator's model takes a write of a held key to have read it, so its workload now makes that read itself. It has no model of blind writes to held keys.
