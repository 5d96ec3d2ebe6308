# hostile-2: `remove-server` shut out the last copy of edits with receipts

**How it showed.** Two servers took 200 edits while cut off. One died, and both were replaced. The other came back over a thin link, and `remove-server` shut it out by itself. 121 of the edits were lost.
And a removed server that was started again, as the command advises, was never shut out at all.

**The cause.** The [fix for security-11](security-11-removed-server.md) asked whether two members had the server's latest *cut*. But a server that is only the second disk for another's batches has them in its log, and need not take them into a cut.
One that starts after its removal never has a cut.

**The fix.** The command asks it for the end of every lane in its log, once it knows of its removal, and waits until two members have all of those. That is one more question that operators can ask.

**Tests.** `removed_servers::a_server_that_has_the_last_copy_of_anothers_edits_is_not_shut_out` and `a_removed_server_that_is_started_again_can_be_shut_out`.
