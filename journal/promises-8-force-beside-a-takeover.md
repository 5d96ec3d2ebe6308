# promises-8: a force went ahead beside a leader that was taking over

**How it showed.** The check from outside sold a seat twice, with one voter missing and a backlog in the lanes. A server logged that it was forcing a seam, and 49 µs later that it led it.
The command answered that there was nothing to force. The forced charter landed 3 s later, and overruled the 123 decisions of those seconds.

**Cause.** A voter that is elected counts as no leader until its cut has the earlier decisions. Since [promises-1](promises-1-force-forgets-a-decision.md) a force waits for those same decisions, so both became ready at the same instant.
And a server that had put a forced charter into its lane went on in the old epoch until that reached a cut.

**Fix.** A force that is ready gives an elected voter 5 s to take over, and is called off if it does. A server that has forced a seam neither leads the old epoch nor helps another voter to.
With one voter missing, that epoch then has no majority.

**What is left.** Both rest on one server forcing, and on its being a voter. While its charter waits in a slow lane, the seam can still be led in an epoch which that charter then overrules:

- The forcing host is no voter, and a vouch lets the old voters go on. It has no vote to withhold. In 8 of 8 seeds, 7 to 11 decisions were overruled. `a_force_by_a_host_that_is_no_voter_overrules_nothing` is expected to fail.
- Both survivors are ordered to force. The charter that comes first is led, and the late one wins if its random epoch is higher. That overruled up to 7 decisions, in 8 of 16 runs.
  In the others only the losing charter was counted, which raises the alarm too. `two_survivors_that_are_both_ordered_to_force_overrule_nothing` is expected to fail.

Both show alike with `forcer-goes-on-voting` on. Every run ended with a leader and passed the audit: none sold a unit twice, but overruled decisions are what sold that seat twice. No fix was tried.

A server that restarts before its charter has reached a cut forgets that it forced. That did no harm in about 100 runs: the charter was either lost or took effect. No run held up cuts between the seal and the restart.
The scene is `a_server_that_restarts_as_it_forces_a_seam_overrules_nothing`.

**Cost.** Forcing a seam whose leader is stuck takes 5 s more.

**Test.** The scenes `a_force_gives_way_to_a_leader_that_was_taking_over` and `a_server_that_has_forced_a_seam_helps_its_old_epoch_to_nothing`, with the fail points `force-overtakes-a-takeover` and `forcer-goes-on-voting`.
