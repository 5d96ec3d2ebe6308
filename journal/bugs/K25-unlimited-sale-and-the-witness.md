# K25: a gateway's files were put back unnoticed, and a key sold again (partly fixed)

**Found by** the fix of [keys-2](keys-2-answer-on-no-server-in-reach.md), which left it.

**How it showed.** The gateway had sold only unlimited lines since the backup. One server with the answer had lost its disk, and the other was silent.

**Cause.** Only a group that used a right advanced the witness.

**Fix.** So does any group with a memo, which every sale has. Advancing it for every group was the other option, but then a failing witness would hold up edits that need none. Such a group takes three syncs and not one.

**What is left.** A snapshot of the running gateway's whole disk takes the witness back too, so nothing on the device can tell. Servers would have to say that they were rebuilt, which was not built. The alarm still follows.

**Tests.** `gateway_keys::so_does_one_that_has_sold_only_what_is_unlimited_since`. `a_key_keeps_its_answer_through_a_snapshot_of_the_running_gateway_a_lost_disk_and_a_silent_server` is expected to fail, and replaces a test that pinned the wrong answer.
