# limits-7: while a site has no uplink, no server prunes, and nothing says so (partly fixed)

**How it showed.** With a site's three hosts cut off, every log passed 2.6 times `log_bytes_max`, which the runbook gave as the limit. Only a full disk would have ended it.

**Cause.** The floor needs two hosts of every scope. That keeps the site's sales safe: its hosts can go on from their rows only with all of the log.

**Fix.** The log is **not** bounded. A server whose log has stayed beyond the limit for a minute logs an alarm, shows it in its status and the console, and pages through `LogNotPruned`. The runbook says how to size disks. ([forcing-1](forcing-1-hasty-pruning-alarm.md) made it wait while there is headway.)

To bound it, the floor would have to pass the site while keeping every batch that touches the root or that site, with its causes. Those hosts would then skip the rest without giving up their rows.
That is a second kind of log, and we did not attempt it.

**What we tried.** The simplest thing, which is in the history as "limits-7: Try letting the floor pass a site". Once the log was beyond its limit, the floor passed any site none of whose hosts was in reach, and those hosts counted towards its majority.
A host that came back skipped to the floor and copied the root. If no peer offered its own scope, it went on from the rows that it had set aside.

- The expected failure passed. So did a new scene, in which the site wrote while it was cut off, and had all those rows afterwards.
- Of 1,000 seeds from 9410000, two broke a promise. In 9410826 a device was shown a group without its cause, and in 9410280 a count that did not match the groups that it had seen. Both pass without the change.
  We did not trace them. But such a host never merges the edits to its scope among the batches that it skips, and its cut claims them.
- In two scenes of `last_copies`, a last host served its old rows again, where it must keep them aside for a backup. The alarm's scene failed too, since the log no longer grew.

Wrong answers are worse than a disk that fills after an alarm, so it was taken out. A site cannot be passed without keeping the batches that touch it, which is the second kind of log above.

Since [limits-4](limits-4-damaged-logs.md) the state keeps a copy of that log, so a disk fills twice as fast: 917 MiB of log came with 961 of state. `log_bytes_max` and the alarm count only the log.
The copies are not capped. They are what lets a state stand in for the logs, and the absent site needs the very batches that a cap would drop. One of those that was then bad in every log would strand its hosts again.

**Cost.** The status has one more field.

**Test.** The scene `a_log_that_cannot_be_pruned_for_a_site_with_no_uplink_raises_an_alarm`. `logs_keep_to_their_limit_although_a_site_has_no_uplink` is expected to fail.

**Since format 34,** in a cluster of six or more, the log is [half the size](../decisions/bytes-follow-the-sale.md), and a state copies only its own site's part of it. It is still not bounded.
