# K28: the units of a lost grant sell again until their till is back

**Found by** the reading of the known issues: it is what [lostcut-2](lostcut-2-lost-grant.md) left. The test pass on clients' records reproduced it.

**How it shows.** All disks go back to before a sale of 14C, whose till is switched off. A gate shows the servers that history is lost, and they raise the alarm. 14C then sells again.

**Cause.** Lost history freezes nothing. Nor may it on a device's word alone, or any stolen till could stop the cluster by naming a cut that never was.

**The attempt,** in commit `24c63572`. Each cut carried an 8-byte code under the cluster's key, among its bookmark's positions, which devices bring back unread. A lost cut with a true code raised a row in the root, and every seam then answered `unavailable`.
That stopped the second sale. But nothing could end the stop. A lost cut does not say which items or tills it had, so all stock is in doubt until every till has called, and the cluster keeps no roll of those.
A cluster whose only till had come back stayed stopped too, and three of the nine scenes of lost cuts failed. An operator's command could end it, but would be a new step after every lost cut, without which nothing sells anywhere. So it was taken out.

**Open.** It needs a roll of the devices, so that the stop ends by itself once all are back. The proof can be used as it is.

**Tests.** `no_unit_of_a_lost_grant_is_sold_again_once_the_servers_have_heard_that_history_is_lost`, on processes, is expected to fail.
