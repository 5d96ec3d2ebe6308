# lostcut-4: a unit that was sold in a lost cut was sold again, and nothing named it

**How it showed.** A till sold a seat, and saw the sale in a cut. Both disks that had the grant and the sale were lost. The seat was free again, and was sold, even after the till was back. `LostHistory` named the till, but no alarm named the seat.

**Cause.** A group left the outbox once it was in a cut. So no server heard of the sale again.

**What no system can prevent.** Take two histories. In one, the servers stop, and the till has sold nothing. In the other, they go on, the till sells the seat, and every disk that has a trace of that goes back to the moment of the stop.
The till is out of reach in both. Every server now has the same bytes and gets the same messages, so it gives a customer the same answer in both. In the first it must sell the seat, or else no cluster could trade after a restart until every
device had called. So it sells it in the second. That covers just the sales that are made before any device with a trace of the first has been heard. Those cannot be revoked, but they can be named.
The seat also stays on sale for the five timeouts between the till's greeting and its starting over. Servers could close that gap only by granting nothing while any device names a cut that they lack, which one tampered till could do for ever.

**Fix.** A device [keeps](../../crates/device/src/outbox/recent.rs) the last 4 MiB of the groups that have left its outbox. When it is told that its cut is lost, they go back into the outbox, as late groups.
Servers skip those that they have, and take the others as they take [any outbox](lostcut-2-lost-grant.md). So the order, the ticket and the payment come back, a unit that is free comes off sale, and one that was sold again is listed as out twice.

- A sale that was refunded before the loss is merged already, so it does not come off sale again. A refund that was lost too comes again from its own device, [before or after](lostcut-7-early-refund-on-a-lost-grant.md) the sale.
- A thief gains nothing, since servers take no message that they did not take before.
- Until the next cut, the device's rows still include those groups, so they are not laid on top.

We rejected a list of spent units from the till's view. The view keeps no right that is used up, the lender could not tell a lost grant from a retired one, and the sale itself would have stayed lost.

**Cost.** Up to 4 MiB more on each device's disk, and at first each group was written there a second time. The device's format changes, and the wire does not.
After a lost cut a device uploads all that it has kept, before any newer edit. No server can check its sales on lost rights, and [an alarm says so](stranded-1-honest-till-spent-twice.md).

**Older groups.** 4 MiB were too few for a busy device while the third host was away. So before it drops any, a device now consults its home's hosts, and keeps all that three of them have not confirmed.
That costs three empty reads for every 4 MiB, repeated every few seconds while a host is away and the device commits, and some of its disk for that long. No format changes.

**After a salvage.** A salvage dropped those groups. It cannot wait to be told that its cut is lost, since the cut's name may be among the damage. So it now puts all that are intact back into the outbox, with stand-ins for the rest.
The server's marks take out again those that it has, before any is sent. A sale that it lacks is taken as [any salvaged one](uploads-4-salvage-and-lost-cut.md), and its lender is told.
The cost is a larger outbox until the first cut. And if the cluster is restored before that, those edits come back, which another device would have dropped.

**Before a move.** A move to another site replaced the device's files as soon as a cut had its groups, which is on two disks. They cannot be carried over, since the new device may not upload in the old one's name.
So a move now [consults](../../crates/device/src/shell/moving.rs) the old home's hosts, and fails with a clear error unless three have it all, or all if there are fewer. The cost is that no device can leave a home while fewer than three of its hosts are up.
The test is `moving::it_waits_until_three_hosts_have_what_it_wrote`.

**However many.** At first no more than 128 MiB were kept. We tried keeping up to a quarter of the disk's free room, in the commit "Try keeping covered groups for as long as the disk has room", and undid it:
putting 488 MiB back took 2,993 MiB of memory. The 128 MiB were [too much for a handheld already](copies-1-requeued-in-memory.md). Now that nothing reads them all into memory, a device keeps half as many bytes as its disk has free, and at least 128 MiB.

Some bound there must be. A host may stay away for ever, the device must go on saving edits, and its disk is finite. The half is a choice: a salvage needs room for two copies of the files.
The cost is up to a third of the room that the disk had, while a host is away. The file does not shrink afterwards, but its room is used again.

**Before a damaged group.** The first cut after a salvage dropped the intact groups before a damaged one, since its stand-in could not be put back. Servers may once have merged the real group, and if a removed server then brought that,
hosts would differ on what the dot means. Now they are all kept, and a lost cut puts them back with the stand-in [left out](../../crates/device/src/outbox/queue.rs). A late run may skip groups, and the greeting names it once for each stretch between
such holes, which servers already took. No message changes. A device that has such holes stores one more number, which says where they end.

A stand-in that ends its run, as after two salvages, is uploaded all the same, after a canvass, since only a mark takes a run out of the outbox. So are the holes if the device is salvaged yet again. It then waits for every host of its home, as any salvage with a stand-in to send does.
It may get no cut meanwhile, and so has no rows. That is a cost of keeping the holes. In the simulator 12 of 400 such seeds waited, and each had synced within a second of the partition's end.

**What cannot be kept.** A restore of the cluster drops those groups on purpose. And the device's copy is the third, so it can be lost too: by damage, or by a restore of the device.

**Tests.** The scene `a_seat_that_was_sold_in_a_lost_cut_is_not_sold_again`, with the fail point `lost-cut-loses-its-sales`; the trace `lost-sales`; `lost_cuts::` in the device's scripted tests; `lost_disks::` on real processes; and the simulator's `script::lost_disks`, which plays random trade and loses two disks once or twice, with salvages and without.
For a salvage, the scene `nor_is_it_if_its_till_has_been_salvaged`, with `salvage-drops-covered-groups` and `salvaged-sale-stays-on-sale`.
The traces `lost-cut-is-given-up` and `lost-cut-comes-after-all` required that the covered group was lost. They now require that it is back, once.
For the bound, `a_group_is_uploaded_again_however_much_has_followed_it`, which was the expected failure, and `a_host_that_stays_away_does_not_fill_the_disk`.
For the holes, `a_group_from_before_a_damaged_one_is_uploaded_again_after_a_later_lost_cut`, which was the expected failure, and the three tests after it. With the servers' own code, `and_if_a_salvage_has_found_damage_between_the_groups_that_the_disks_then_lose` in `script::lost_disks`.
Its first form required tills to sync during a second partition, and 10 of 48 seeds failed. Those tills had yet to be told of the first lost cut, which needs every server, and all synced once the partition ended.
That test now has its second salvage before the partition. `and_if_a_second_salvage_does_so_while_the_third_server_is_cut_off` has it during the partition, and loses the disks even if the till is still waiting.
`a_till_with_a_million_earlier_groups_is_salvaged_in_a_few_records` required that just the last group was kept. It now requires just the two intact ones and the stand-in between them.

**Since then.** A device keeps its groups [until a backup has them](../decisions/one-way-to-start-over.md), which replaced the consulting of hosts, and offers them again after a restore too.
