# promises-5: all servers said `repaired` while a forced seam had two voters

**How it showed.** After a force, the missing host came back and soon said `repaired`. The operator stopped another, and the seam had no leader until that one returned.

**Cause.** `repaired` asked only about the seams that the server voted in, and it did not vote in this one until the next handover.

**Fix.** A server is repaired only once it also votes in every seam that the placement gives it.

**Cost.** `repaired` comes one handover later, and is false for that long at the end of a move.

**Test.** The scene `a_host_that_a_force_left_out_is_repaired_only_once_it_votes_again`, with the fail point `repaired-without-a-vote`.

The scene's fail point once survived a change of timing, since the handover that was under way ended by itself. So the scene now also counts the voters at the moment that all are repaired.
With syncs of 1.5 s in place of its 400 ms, the two voters that are left took between 20 and 30 s to agree on a leader, and then kept it.
