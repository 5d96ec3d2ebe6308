# keys-2: a gateway misses a key that no server in reach has

This was left of [keys-1](keys-1-gateway-rolled-back-in-place.md) and [limits-3](limits-3-gateway-sells-again.md).

**How it showed.** The gateway's disk is lost or rolled back. One of the two servers with an answer is silent. The other is silent too and has been replaced as a host, as happens by itself after ten minutes, or has come back with an old or empty disk.
The gateway starts, and a retry sells again. Once the silent server is back, the books have both sales, and there was no alarm.

**Cause.** The gateway heard from enough of today's hosts or members, and took each for having all that it ever had.

**Fix.** In three parts.

- Each start adds one to the counter `gateway/NAME/§start`, and to a memo in the same save. A start reaches every host, or every server but one, before it serves. So a disk that has missed one finds the counter greater than its memo.
  That shows a new disk under a used name, and any snapshot of a stopped gateway that has served since. Such a disk hears from *every* member, and so does one that its witness shows to be restored. An ordinary restart has missed nothing.
- Another memo has the hosts at the last start, or [at the last new key](gate4-1-waits-for-a-host-of-long-ago.md). Those that are still members count as hosts at the next.
- The audit walks `gateway/`, and raises `SecondCreation` for a key with two different answers. That also covers an answer that was only 202, and turns up after its retry.

**Cost.** A gateway whose disk was lost or rolled back, or that has started over after lost history, does not serve while any member is silent. Its log names them, and `cluster replace` ends the wait.
A restart with no new key since a move also waits for a former host, if some other server is silent too. With one server dead, an ordinary restart waits for nothing, as before.
Each start makes one more group. The audit reads one more row for each key. The two memos are new, and nothing that was stored or sent has changed.

**What is left.** A rollback that nothing shows: a snapshot of the *running* gateway, with its witness, from its last run. It misses a key if one server with the answer is silent, and the other has lost its disk,
has been removed, or was a host only in between that run's start and now. Any gateway misses one if both have lost it or been removed. The alarm follows once the answer is back.

A restore of the cluster sets the counter back, so it hides a snapshot of a stopped gateway from before the restore in the same way. That was found late, and no fix was tried.
`so_does_a_gateway_that_is_rolled_back_to_before_a_restore_of_the_cluster` is expected to fail.

For a server that is rolled back too, no rule ends that and also starts with one server dead. Take two histories that are alike up to a moment at which the gateway and servers 1 and 4 are cut off from the rest.
In the first, those three lose power, and server 4 never returns. In the second, the gateway and server 1 are snapshotted, a sale gets its 200 from servers 1 and 4, server 4 falls silent, and the snapshots are put back.
Every disk that can be reached is then the same in both. The first is an ordinary restart with one dead server, and in the second the gateway must not start.

The other cases could be told apart, if servers said that they had been rebuilt, and which hosts a scope has had. That changes the protocol, and was not built.

**Tests.** In `gateway_keys::`, `a_rolled_back_gateway_keeps_a_key_although_the_servers_with_its_answer_are_replaced_while_silent`, `a_rolled_back_gateway_keeps_a_key_although_one_server_with_its_answer_is_silent_and_the_other_forgot`,
`so_does_a_gateway_that_has_lost_its_disk`, `a_gateway_that_has_missed_no_start_waits_for_its_former_hosts` and `a_key_with_two_answers_raises_an_alarm`. `so_does_a_gateway_that_is_rolled_back_to_the_middle_of_its_last_run` is expected to fail.

The first of those now also removes the dead server when it mends the cluster, since the gateway waits for it. The test of keys-1 now takes its snapshot of a running gateway, so that it still tries the rule of every server but one.

## The ending

- Files that are put back are now [noticed](../decisions/witness-marker.md) if the gateway has started or used a right since, so that gateway hears from every member.
- A gateway that has not served since a restore of the cluster cannot know whether it was rolled back, so it hears from every member too. One that serves through the restore notes that with its next new key.
- A new disk no longer needs every host before it knows whether its name was used. It hears from every server but one, as an ordinary restart does. If none has counted a start, it serves, so a new gateway starts while one server is dead.
  Before, the count was read from every host. Now a start is missed if it reached all servers but one, and of those one is silent and every other has lost its disk.

Both expected failures are ordinary tests now. The one for the middle of a run is **weaker**: it puts back files, and a seat is sold after the backup. As it was, it still fails, and is the limit below.
It was first expected to pass with files alone, but an unlimited sale does not move the witness. Making it do so would add a sync to that sale.

**The limit.** It takes two lost disks: the gateway's, lost or rolled back unnoticed, and that of one server with the answer, gone back to an old copy, while the other server with it is silent. The alarm follows once the answer is back.
`a_second_answer_after_a_snapshot_of_the_running_gateway_an_old_disk_and_a_silent_server_is_an_alarm` pins that.
With only one disk lost, `a_gateway_with_old_files_or_none_keeps_a_key_while_one_server_with_it_is_dead_and_one_is_silent`.

## An emptied disk

The limit was first claimed for an emptied disk too, but a server can tell that. A directory that began empty lists the lanes that it opens, in the file `emptied`. If its cut has another lane of the same server, it has lost a disk.
It then answers no consultation, so a gateway counts it as silent. That ends, and the file goes, once its cut has all that every member held. A founder and a newcomer have no such lane, and an ordinary restart has no such file, so none of them waits.

Refusing every read of no rows was tried first. But a till asks another site for news with one before a refund, and would have missed that news. So a consultation is marked by an empty `after`, which older servers ignore.

**Cost.** While one server has been emptied and another member has been silent since, a gateway may wait at its start, also at a site with no uplink. So do a device's move and its rereading of pending sales, if the emptied server hosts its home. `cluster replace` of the silent member ends that.

**What is left.** Both the emptied server and the gateway's own must run this release. A server of which no peer in reach knows an earlier lane passes for a newcomer. A log that was damaged or deleted alone counts as an old copy.

**Tests.** `gateway_keys::a_key_keeps_its_answer_through_a_snapshot_of_the_running_gateway_an_emptied_disk_and_a_silent_server` and the two after it, and the two tests of consultations in `founding::`.
