# promises-8: a force went ahead beside a leader that was taking over

**How it showed.** The check from outside sold a seat twice, with one voter missing and a backlog in the lanes. A server logged that it was forcing a seam, and 49 µs later that it led it.
The command answered that there was nothing to force. The forced charter landed 3 s later, and overruled the 123 decisions of those seconds.

**Cause.** A voter that is elected counts as no leader until its cut has the earlier decisions. Since [promises-1](promises-1-force-forgets-a-decision.md) a force waits for those same decisions, so both became ready at the same instant.
And a server that had put a forced charter into its lane went on in the old epoch until that reached a cut.

**Fix.** A force that is ready gives an elected voter 5 s to take over, and is called off if it does. A server that has forced a seam neither leads the old epoch nor helps another voter to.
With one voter missing, that epoch then has no majority.

Both rest on the forcing server being a voter, and running on. A host that an earlier force left out knows of a leader only by its report. And a server that restarts before its charter has reached a cut forgets that it forced. Neither was tried.

**Cost.** Forcing a seam whose leader is stuck takes 5 s more.

**Test.** The scenes `a_force_gives_way_to_a_leader_that_was_taking_over` and `a_server_that_has_forced_a_seam_helps_its_old_epoch_to_nothing`, with the fail points `force-overtakes-a-takeover` and `forcer-goes-on-voting`.
