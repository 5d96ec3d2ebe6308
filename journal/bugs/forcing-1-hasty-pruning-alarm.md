# forcing-1: "the log cannot be pruned" was raised for logs that were pruned seconds later

**How it showed.** On real processes with small logs, a server died, the root was forced, and scopes were moved. Three servers raised the alarm. Twenty seconds later all logs were within their limit, with nothing done about it.

**Cause.** The alarm of [limits-7](limits-7-overlong-log.md) timed how long the log had been too long, whatever was happening. Nothing was stuck, and no server was held back for being unsure of its mandate.
But the floor does not rise until a force is ratified, nor while the steward has a step to take, and each step took up to seven seconds through a leader's lane that had a backlog. Those waits added up.
A log that was being deleted, one file at a time, could raise it too. In a second run it came for logs that were pruned all along, but whose limit was only a few seconds of trade.

**Fix.** The wait begins again when the floor rises, the log gets shorter or the placement changes. A log can grow faster than it is pruned, so the alarm also comes if ten waits pass in which less is deleted than the log held. Once raised, it stands until the log is within its limit.

**Cost.** A log that grows in spite of such headway raises the alarm after ten minutes, and not one. The steward's steps still go before the floor's.

**Test.** The scene `a_log_that_is_being_pruned_raises_no_alarm`, with the fail point `pruning-alarm-ignores-headway`, and the tests in `crates/control/src/retention/growth.rs`.
