# K28: the units of a lost grant sell again until their till is back

**Found by** the reading of the known issues: it is what [lostcut-2](lostcut-2-lost-grant.md) left. The test pass on clients' records reproduced it.

**How it shows.** All disks go back to before a sale of 14C, whose till is switched off. A gate shows the servers that history is lost, and they raise the alarm. 14C then sells again.

**Cause.** Lost history freezes nothing. Nor may it on a device's word alone, or any stolen till could stop the cluster by naming a cut that never was.

**A first attempt,** in commit `24c63572`. Each cut carried an 8-byte code under the cluster's key, among its bookmark's positions, which devices bring back unread. A lost cut with a true code raised a row in the root, and every seam then answered `unavailable`.
That stopped the second sale. But nothing could end the stop. A lost cut does not say which items or tills it had, so all stock is in doubt until every till has called, and the cluster keeps no roll of those.
A cluster whose only till had come back stayed stopped too, and three of the nine scenes of lost cuts failed. An operator's command could end it, but would be a new step after every lost cut, without which nothing sells anywhere. So it was taken out.

**Fix.** The same proof now begins a *doubt* (`crates/cluster/src/doubt.rs`), during which hosts answer every claim with `none_now`. The enrolments are its roll. It ends by itself once each till has called and delivered, or at `cluster recovery --accept-selling-twice`. Cuts, reads and held rights go on.
The code also covers the incarnation and the number of doubts that had ended, so a thief cannot use a true one twice.

**Cost.** About 14 bytes in each cut. After disks have gone back, one absent till stops all grants until the operator acts.

**What is left.** Servers sell until a witness calls. A till whose enrolment was lost too is on no roll. No doubt begins for a removed server's cut, since Raft keeps that server's grants unless an operator forces the seam. Nor does one begin below format 35, or once any server has been shut out, since that server knows the key.

**Tests.** In `late_sales`: `no_unit_of_a_lost_grant_is_sold_again_once_the_servers_have_heard_that_history_is_lost`, `an_operator_can_go_on_without_its_till` and `a_made_up_cut_puts_no_stock_in_doubt_and_a_true_one_does_so_only_once`.
