//! Every fail point, under the rule that it breaks, and what must catch it.

use super::Guard;
use crate::scenes::{
    backups, barred_tills, books, bounds, bulk, busy_forgeries, catching_up, censuses, chains, dark_keepers,
    devices, disks, far_hosts, giving_up, goodput, hints, keepers, last_copies, last_notices, last_orders,
    last_units, latecomers, leads, leases, legacies, lost_cuts, lost_regions, one_run, orders, outboxes,
    outsiders, patience, pieces, plenty, pruning, rates, rebuilding, recoveries, restocks, returning_sites,
    schisms, shifts, slow_sites, slowness, standstills, starved_leaders, thin_links, turns, voters,
};
use crate::theme::Theme::*;
use crate::violation::Rule::*;

#[rustfmt::skip]
pub(super) const GUARDS: &[Guard] = &[
    // == Censuses ==
    // Nothing is sold out without a standing census.
    Guard::scene("sold-out-needs-no-census", censuses::nothing_is_sold_out_soon_after_two_servers_fall_silent, &[TrueRefusal]),
    // That counts only the members who are still present.
    Guard::scene("census-counts-the-departed", censuses::nothing_is_sold_out_soon_after_two_servers_fall_silent, &[TrueRefusal]),
    // And lapses with age.
    Guard::scene("census-never-lapses", censuses::nothing_is_sold_out_three_seconds_into_a_backlog, &[TrueRefusal]),
    // And while a seam lacks what it has found.
    Guard::scene("census-ignores-lagging-seams", censuses::nothing_is_sold_out_while_another_seam_is_behind_a_backlog, &[TrueRefusal]),
    // A decline waits for a census that began after its claim.
    Guard::scene("decline-trusts-an-earlier-census", censuses::no_pending_sale_is_declined_by_a_census_from_before_its_claim, &[TrueDecline]),
    // No census passes while devices may have what no server has.
    Guard::scene("census-ignores-the-roll-call", censuses::no_census_passes_while_a_roll_call_waits_for_a_till, &[Durability]),
    Guard::scene("census-ignores-the-recovery", censuses::no_census_passes_while_a_recovery_waits_for_a_till, &[Durability]),
    // But a salvage does not wait for those.
    Guard::scene("canvass-awaits-its-own-device", censuses::a_salvaged_till_delivers_to_the_recovery_that_waits_for_it, &[Progress]),
    // A notice of an earlier start is closed only behind that start's groups.
    Guard::scene("emptied-far-host-closes-its-notice", censuses::an_emptied_far_host_keeps_its_notice_open_for_a_silent_neighbour, &[Durability]),
    // A courier takes a gap for lost history only after a census.
    Guard::scene("courier-skips-without-a-census", censuses::a_parked_sale_waits_for_an_earlier_one_that_is_on_a_silent_server, &[Causality]),
    // A census waits for no empty batch.
    Guard::scene("census-awaits-empty-batches", censuses::thirty_quiet_servers_keep_their_censuses_going_and_stay_quiet, &[Quiet]),

    // == A region that is down ==
    // A device that gets nowhere with its hosts calls its far host.
    Guard::scene("far-host-is-never-called", far_hosts::a_dark_regions_tills_have_receipts_within_five_seconds, &[Progress]),
    // A host merges parked groups by itself.
    Guard::scene("parked-groups-wait-for-their-till", far_hosts::a_parked_group_outlives_its_till_and_its_far_host, &[Durability]),
    // A parked group waits for the cut that its device had seen.
    Guard::scene("parked-group-forgets-its-causes", far_hosts::a_parked_group_is_not_merged_before_its_causes, &[Causality]),
    // And for its device's earlier runs.
    Guard::scene("parked-runs-merge-in-any-order", far_hosts::parked_runs_are_merged_oldest_first, &[Causality]),
    // A census has no verdict while groups are parked.
    Guard::scene("parked-groups-go-uncounted", far_hosts::a_census_waits_for_parked_groups, &[Durability]),
    // Most members know that a far host parks before it gives a receipt.
    Guard::scene("parks-before-notice-has-spread", far_hosts::a_census_misses_nothing_that_a_cut_off_far_host_has_parked, &[Durability]),
    // A salvaged device's stand-ins wait for its parked groups.
    Guard::scene("salvage-ignores-the-far-host", far_hosts::a_stand_in_does_not_replace_a_parked_group, &[Durability]),
    // Logs are pruned past a scope's hosts only when two far hosts have it.
    Guard::scene("prunes-to-one-far-host", far_hosts::logs_are_not_pruned_past_a_region_that_has_one_far_copy, &[Durability, Progress]),
    // Both far hosts keep a scope.
    Guard::scene("second-far-host-keeps-nothing", keepers::a_region_that_is_lost_in_mid_copy_can_be_given_up, &[Durability]),
    // A former keeper stays until the far hosts have the scope.
    Guard::scene("former-far-host-drops-at-once", keepers::a_region_that_is_lost_in_mid_copy_can_be_given_up, &[Durability]),
    // A server leaves the cluster only once its far copies are replaced.
    Guard::scene("far-copy-is-no-duty", keepers::a_region_that_is_lost_in_mid_copy_can_be_given_up, &[Durability]),
    // A scope stays on its hosts while its far hosts stand in for them.
    Guard::scene("silent-site-is-moved", keepers::a_drain_and_a_move_wait_while_far_hosts_stand_in, &[Progress]),
    // The hosts of a site that the floor has passed skip ahead in turn.
    Guard::scene("site-skips-all-at-once", returning_sites::a_site_sells_whenever_its_uplink_fails_again, &[Progress]),
    // But none waits for a host that gets nowhere.
    Guard::scene("stuck-host-keeps-its-turn", returning_sites::the_others_catch_up_while_one_host_has_no_uplink, &[Progress]),
    // The others go on without the one that is ahead.
    Guard::scene("site-waits-for-the-host-ahead", returning_sites::a_site_restarts_with_no_uplink_while_one_host_is_ahead, &[Progress]),
    // A customer's claim on a stock scope that is down gets a final answer.
    Guard::scene("dark-keeper-leaves-sales-pending", dark_keepers::a_dark_keepers_item_is_refused_at_once_and_offered_again_at_its_return, &[Progress]),
    // And waits for no slice of a site that is down.
    Guard::scene("customer-waits-for-a-dark-site", dark_keepers::no_customer_waits_for_the_slice_of_a_dark_site, &[Progress]),
    // An item passes over a silent scope only once most members know that it will.
    Guard::scene("item-outruns-its-detour", dark_keepers::no_item_takes_a_detour_that_a_force_can_miss, &[NoOversell]),
    // And not at all if another epoch of the root may be deciding.
    Guard::scene("rival-makes-detours", dark_keepers::both_sides_of_a_forced_root_give_an_item_one_keeper_and_one_deal, &[NoOversell]),

    // == A region that is lost ==
    // Its forced seams freeze what was free,
    Guard::scene("free-stock-outlives-its-region", giving_up::what_was_free_at_a_lost_seam_is_not_sold_again, &[NoOversell]),
    // also of an item that they had no row for,
    Guard::scene("unopened-stock-outlives-its-region", giving_up::what_a_lost_site_was_first_dealt_is_not_sold_again, &[NoOversell]),
    // what was on its way to them,
    Guard::scene("untaken-notice-outlives-its-region", giving_up::what_other_sites_gave_back_to_a_lost_seam_is_not_sold_again, &[NoOversell]),
    // and what comes back from their loans.
    Guard::scene("return-outlives-its-region", giving_up::what_was_handed_back_to_a_lost_seam_is_not_sold_again, &[NoOversell]),
    // A slice's frozen units stay frozen at their keeper.
    Guard::scene("frozen-slice-is-sold-by-its-keeper", giving_up::what_a_lost_site_was_first_dealt_is_not_sold_again, &[NoOversell]),
    // A cut that was lost with it stops no other site.
    Guard::seeds("lost-region-opens-a-doubt", Abandonment, &[Progress, Soundness]),
    // Only a till that has seen such a cut raises the alarm.
    Guard::seeds("roll-call-names-every-till", Abandonment, &[Soundness]),
    // A sale of stock whose adding was lost takes the next free unit off sale.
    Guard::scene("debt-is-never-paid", giving_up::a_sale_of_stock_whose_adding_was_lost_takes_the_next_units_off_sale, &[NoOversell]),
    // A till that has started over is parked until the roll call is over,
    Guard::seeds("late-till-skips-the-roll-call", Abandonment, &[Causality]),
    // and no courier merges its groups before all have answered.
    Guard::seeds("courier-skips-the-roll-call", Abandonment, &[Causality]),
    Guard::seeds("roll-call-awaits-nobody", Abandonment, &[Causality]),
    // Nobody is shown a cut until every group that may be a cause is merged.
    Guard::seeds("cut-amid-a-lost-regions-groups", Abandonment, &[Causality]),
    Guard::seeds("pause-ends-before-the-merge", Abandonment, &[Causality]),
    // An operator's flag ends only the wait for devices.
    Guard::scene("flag-skips-the-pause", giving_up::no_view_goes_back_at_the_flag_if_the_absent_till_had_done_nothing, &[Causality]),
    // A run that was parked before its till started over waits for the earlier ones that are parked afterwards.
    Guard::scene("late-run-overtakes-its-elder", giving_up::a_run_that_was_parked_in_the_outage_waits_for_the_lost_one_before_it, &[Causality]),
    // A till answers once all that it has is on servers.
    Guard::scene("till-answers-before-it-delivers", giving_up::a_till_that_is_heard_has_parked_all_that_its_region_lost, &[Durability]),
    // A host that parks takes no device off the list of those with parked groups.
    Guard::scene("courier-unlists-its-own-parking", giving_up::a_sale_that_is_parked_during_the_pause_outlives_its_till, &[Durability]),
    // One that was put back may have lost what others have seen.
    Guard::scene("put-back-till-answers-for-its-past", giving_up::a_till_that_was_put_back_cannot_answer_for_its_past, &[Alarm]),
    // A site is on the roll until the region's own last word says that it has left,
    Guard::scene("roll-call-forgets-a-site-that-left", last_orders::a_site_whose_lost_host_was_replaced_is_waited_for, &[Alarm, Causality]),
    // and comes to a server only once that has said so.
    Guard::scene("newcomer-hosts-before-it-says-so", last_orders::no_site_passes_through_a_region_unrecorded, &[Causality]),
    // A till is left off only for a revocation that still stands,
    Guard::scene("stale-revocation-excuses-a-till", last_orders::a_reinstated_till_is_waited_for, &[Alarm, Causality]),
    // and that each of its lost hosts knew of.
    Guard::scene("one-host-speaks-for-its-region", last_orders::a_till_is_waited_for_if_any_of_its_hosts_missed_its_revocation, &[Alarm, Causality]),
    // A till's count of enrolments is compared with its own server's.
    Guard::scene("greatest-count-of-enrolments-holds", last_orders::one_servers_count_of_enrolments_does_not_excuse_anothers, &[Alarm]),
    // A lost seam's stock does not change during the roll call,
    Guard::scene("lost-stock-is-added-during-the-roll-call", last_orders::a_lost_change_to_stock_is_not_made_again_before_its_sales_are_back, &[NoOversell]),
    // nor until all that was parked in it is merged.
    Guard::scene("lost-stock-is-added-before-its-parked-sales", last_orders::lost_seats_are_not_created_again_while_their_sale_is_parked, &[NoOversell]),
    // A seam whose last handover was lost is forced by its hosts,
    Guard::scene("lost-handover-makes-no-orphan", last_orders::a_site_that_was_leaving_is_waited_for_and_sells_again, &[Progress]),
    // or by an operator.
    Guard::scene("force-awaits-a-lost-handover", last_orders::a_root_whose_last_handover_was_lost_can_be_forced, &[Progress]),
    // An orphan's force waits until every seam that has kept its quorum is led again,
    Guard::scene("orphan-outruns-a-surviving-seam", last_notices::a_deal_that_a_surviving_seam_tells_of_late_is_frozen, &[NoOversell]),
    // and takes nothing from its own logs, which another orphan would take for news.
    Guard::scene("orphan-emits-from-its-log", last_notices::a_deal_that_only_another_orphans_log_has_is_not_sold_again, &[NoOversell]),
    // An operator's force waits for the batches in reach.
    Guard::scene("force-ignores-batches-in-reach", last_notices::a_force_keeps_the_decisions_that_other_members_have, &[Durability]),
    // A device that has seen a lost cut and was on no roll has the roll called again.
    Guard::scene("stranger-follows-the-roll-call", last_orders::a_stranger_that_calls_late_has_the_roll_called_again, &[Alarm, Causality]),
    // The root hears of an acceptance before any host merges it.
    Guard::scene("acceptance-goes-unrecorded", last_orders::a_till_whose_acceptance_is_lost_is_listed, &[Alarm]),
    // An emptied server takes nothing from another region until a member outside that has no news for it.
    Guard::scene("start-listens-to-a-lost-region", last_orders::an_emptied_server_takes_no_batch_from_a_region_that_was_given_up, &[Soundness]),

    // == Replication ==
    // A receipt waits for a peer's acknowledgement.
    Guard::seeds("receipt-from-one-disk", General, &[Durability]),
    // A peer acknowledges only what it has synced.
    Guard::scene("ack-before-sync", disks::a_sync_that_began_before_a_batch_came_earns_it_no_receipt, &[Durability]),
    // A server reports that it is repaired only when it has all that each peer held.
    Guard::scene("repaired-without-asking", disks::a_wiped_server_is_not_repaired_until_it_has_what_it_acknowledged, &[Durability]),
    // A starting server stops waiting for what a peer had, once that peer has restarted.
    Guard::scene("waits-for-lost-batches", disks::a_starting_server_does_not_wait_for_batches_that_a_peer_has_lost, &[Progress]),
    // A running server pulls what gossip shows it to lack. (A starting one still does.)
    Guard::scene("no-pull-after-gossip", catching_up::a_server_that_missed_the_last_batches_gets_them, &[Progress]),
    // After the first, replies to a pull are large.
    Guard::scene("sequels-are-single-pages", catching_up::a_far_server_with_small_pages_catches_up_under_load, &[Progress]),
    // A neighbour takes over a long catch-up from a far peer.
    Guard::scene("far-supplier-keeps-the-job", catching_up::a_neighbour_takes_over_a_catch_up_from_a_far_server, &[Progress]),
    // A missed batch needs credit only for what the store has to merge of it.
    Guard::scene("others-groups-need-credit", catching_up::groups_for_other_hosts_do_not_slow_a_catch_up, &[Progress]),
    // A server seals a batch when something waits for a position that it holds.
    Guard::seeds("no-seal-for-a-waiter", General, &[Progress]),
    // An empty batch of another lane is no reason to seal.
    Guard::seeds("seal-for-empty-batches", General, &[Quiet]),
    // Batches that come live are named without credit.
    Guard::scene("live-batches-need-credit", catching_up::a_host_catches_up_although_the_others_write_faster_than_its_credit, &[Progress]),
    // A lane's id is drawn at random at every start. A counter on the disk goes back with the disk, and the
    // server then meets its own earlier batches. Its log's assertion stops it before any device can see the harm.
    Guard::seeds("lane-id-from-disk", General, &[Soundness]),
    // After a gap in the lane log, the base that opens a later file does not stand in for what was lost.
    Guard::scene("base-hides-lost-batches", disks::logs_that_have_each_lost_another_batch_mend_each_other, &[Progress]),
    // A server goes on without a batch that no log has any more, once the floor has passed it.
    Guard::seeds("lost-batch-never-skipped", Outage, &[Progress]),
    // A checkpoint keeps the empty batches that end the log.
    Guard::scene("tail-only-in-logs", disks::a_device_gets_in_although_its_cut_was_on_a_lost_disk_and_in_rotten_logs, &[Progress, Durability]),
    // A state is written with the batches of its steps.
    Guard::scene("state-keeps-no-batches", disks::a_batch_that_is_left_in_one_state_reaches_the_hosts_of_other_scopes, &[Progress]),
    // A log that begins within a chain is sent the next link as a head.
    Guard::scene("link-is-supplied-without-its-head", chains::an_emptied_server_joins_in_the_middle_of_the_chains, &[Progress]),
    // A log keeps the head of a chain that goes on beyond the floor.
    Guard::scene("head-is-pruned-before-its-links", chains::an_emptied_server_joins_in_the_middle_of_the_chains, &[Progress, Soundness]),
    // So do the states' copies.
    Guard::scene("copies-go-without-their-links", chains::a_site_that_was_away_gets_its_batches_from_the_others_copies, &[Progress, Durability]),
    // A far server copies a batch, unless others have declared their copies.
    Guard::scene("far-batch-is-never-copied", outsiders::a_far_state_keeps_a_batch_of_which_only_one_other_disk_has_a_copy, &[Progress, Durability]),
    // It takes the word of two.
    Guard::scene("one-copy-counts-twice", outsiders::a_far_state_keeps_a_batch_of_which_only_one_other_disk_has_a_copy, &[Progress, Durability]),
    // A server declares only copies that it has synced.
    Guard::scene("unwritten-copies-are-declared", outsiders::a_far_state_keeps_a_batch_of_which_only_one_other_disk_has_a_copy, &[Progress, Durability]),
    // A log decompresses a scope's batches from when the store asks to replay it.
    Guard::scene("arriving-scope-is-not-read", outsiders::a_server_reads_the_chains_of_a_scope_as_soon_as_it_may_host_that, &[Soundness]),
    // A circle sends its bundles on time to all, if a batch is for a far scope.
    Guard::scene("far-edit-waits-for-the-tick", outsiders::an_edit_for_a_far_site_does_not_wait_for_the_tick, &[Progress]),
    // Further peers are asked to acknowledge only a share of the batches.
    Guard::scene("every-late-batch-is-hedged", outsiders::late_batches_cost_no_more_syncs_than_prompt_ones, &[Quiet]),
    // A log gives up a batch above the floor only if every peer lacks it.
    Guard::scene("batch-is-given-up-unasked", chains::a_server_with_no_copies_waits_for_the_peer_that_has_its_lost_batches, &[Progress, Durability]),
    // A server gives its scopes up only for a peer that had them at the cut that it names.
    Guard::scene("gossip-vouches-for-scopes", disks::two_hosts_do_not_give_a_scope_up_for_a_third_that_has_just_done_so, &[Durability]),
    // Timeouts stretch when every server is slow.
    Guard::scene("timeouts-never-stretch", slowness::the_one_server_with_a_good_disk_stays_in_service, &[Progress]),
    // Servers that are all slow tell their devices so.
    Guard::scene("devices-leave-for-no-quicker-host", goodput::devices_stay_with_a_server_that_is_as_slow_as_the_rest, &[Progress]),
    // Credit is a rate, so more may be under way while commits are slow.
    Guard::scene("credit-ignores-commit-time", goodput::slow_disks_give_receipts_as_fast_as_sales_are_made, &[Progress]),
    // Uploads have a share of the store's time that claims cannot take.
    Guard::scene("claims-crowd-out-uploads", goodput::starved_servers_keep_their_best_rate_when_offered_ten_times_as_much, &[Progress]),
    // But claims do not wait for uploads that are only a few seconds late.
    Guard::scene("late-uploads-stop-claims", goodput::customers_are_answered_while_a_burst_of_uploads_drains, &[Progress]),
    // A full server sends some of its devices to a neighbour.
    Guard::scene("full-server-keeps-its-devices", goodput::a_full_leader_shares_its_devices_out_until_it_has_room_again, &[Progress]),
    // And is not sent them back.
    Guard::scene("devices-return-to-a-full-server", goodput::a_full_leader_shares_its_devices_out_until_it_has_room_again, &[Progress, Quiet]),
    // They also stretch when all of a region's links are slow.
    Guard::scene("slow-links-stretch-nothing", voters::seams_keep_their_leaders_when_all_neighbours_are_equally_slow, &[Quiet]),
    // A server that hears from nobody takes no new devices, however patient it is.
    Guard::scene("doubting-server-takes-devices", slowness::a_patient_server_that_is_cut_off_takes_no_new_devices, &[Progress]),
    // An acknowledger that lacks a batch's causes pulls them at once.
    Guard::scene("sale-waits-for-far-batch", leads::a_local_sale_does_not_wait_for_a_far_batch, &[Progress]),
    // A degraded server hands its seams to a healthy voter.
    Guard::scene("degraded-server-keeps-the-lead", leads::a_leader_that_is_only_degraded_hands_its_site_over, &[Progress]),
    // So does one that others keep from its cores.
    Guard::scene("starved-leader-keeps-the-lead", starved_leaders::a_starved_leader_hands_its_site_over_once_and_keeps_no_customer_waiting, &[Progress]),
    // It is not handed the lead back while it is starved.
    Guard::scene("starved-voter-is-relied-on", starved_leaders::a_starved_leader_hands_its_site_over_once_and_keeps_no_customer_waiting, &[Progress]),
    // Nor soon afterwards, however well it looks.
    Guard::scene("starved-server-takes-the-lead-back", starved_leaders::a_lead_that_starves_whoever_has_it_moves_ever_less_often, &[Quiet]),
    // A sale that has claimed waits for no beat, and half as long for a cut.
    Guard::scene("claimed-sale-keeps-the-beat", turns::a_sale_that_has_claimed_is_hurried_to_the_gates, &[Progress]),
    // But not if the store is busy.
    Guard::scene("busy-store-hurries", turns::a_busy_store_hurries_no_sale, &[Quiet]),
    // A store decides claims before it merges.
    Guard::scene("claims-wait-for-the-merge", turns::a_store_that_is_behind_decides_first_and_merges_in_slices, &[Progress]),
    // It merges a slice at a time.
    Guard::scene("step-has-no-bound", turns::a_store_that_is_behind_decides_first_and_merges_in_slices, &[Progress]),
    // Voters replace a leader that is late, although its heartbeats still come.
    Guard::scene("late-leader-is-followed", leads::voters_desert_a_leader_whose_messages_fall_ever_further_behind, &[Progress]),
    // A host that is cut off from a site's other hosts takes a device only as a last resort.
    Guard::scene("minority-takes-newcomers", leads::devices_that_were_offline_when_the_servers_split_join_the_side_with_the_quorum, &[Progress]),
    // A server is healthy only once it is level with its neighbours.
    Guard::scene("laggard-takes-the-lead", leads::a_server_that_is_back_from_a_split_catches_up_before_it_takes_the_lead, &[Progress]),
    // A host tells its devices which host leads.
    Guard::scene("devices-ignore-the-lead", leads::a_site_leaves_a_slow_leader_together_and_comes_back_when_it_is_well, &[Progress]),
    // A server whose neighbours are silent sends its devices away before it shows a cut that only far servers have.
    Guard::scene("minority-shows-cuts", leads::a_site_ends_up_with_its_quorum_when_its_leader_is_split_off_with_far_servers, &[Progress]),

    // == The log and the store ==
    // A receipt waits for the batch that has its parcel, however many more parcels the log has been handed.
    Guard::seeds("receipt-for-unsealed-parcel", General, &[Durability]),
    // The store hears that the log has skipped batches before it gets the step that leaves them out.
    Guard::seeds("skip-unheard", General, &[Causality, Exactness, Convergence]),

    // == Merging ==
    // A group at or below its writer's mark is skipped.
    Guard::seeds("group-merged-twice", General, &[Exactness]),
    // That goes for its additions too, which are the only edits that a second merge would show in.
    Guard::seeds("repeated-add-counted", General, &[Exactness]),
    // A step of several batches counts for as many stamps.
    Guard::seeds("stamps-miscount-batches", General, &[Causality, Exactness, Convergence, Soundness]),
    // A group from before a restore is merged even if a later one of its writer's came first.
    Guard::seeds("late-group-skipped", Twins, &[Convergence]),
    // And it then does not undo that one.
    Guard::seeds("late-write-undoes-newer", Twins, &[Convergence]),
    // Also if the odd host is lost before any digests differ.
    Guard::scene("forgery-unnoticed-in-log", devices::devices_agree_on_a_forged_group_although_the_odd_host_is_lost_at_once, &[Convergence]),
    // Fingerprints are forgotten.
    Guard::scene("fingerprints-stay", bounds::state_stops_growing_under_a_fixed_set_of_keys, &[Quiet]),
    // But not while a member is cut off.
    Guard::scene("forgets-without-a-member", bounds::a_forgery_is_noticed_after_a_partition_that_outlasts_the_logs, &[Alarm]),
    // A note is left only for a version that may yet come.
    Guard::scene("needless-notes", bounds::state_stops_growing_under_a_fixed_set_of_keys, &[Quiet]),
    // Hosts compare their rows although writes go on.
    Guard::scene("hosts-compare-only-in-a-lull", busy_forgeries::a_forged_row_goes_although_writes_never_pause, &[Convergence]),
    // Also a host that has restarted since it met the forgery.
    Guard::scene("restarted-host-is-never-outvoted", busy_forgeries::so_it_does_although_its_host_restarts_before_it_is_outvoted, &[Convergence]),
    // A host that is outvoted copies the scope afresh.
    Guard::seeds("outvoted-host-never-yields", Forgery, &[Convergence]),
    // An outvoted host keeps its rows until it has the new ones.
    Guard::scene("outvoted-host-drops-rows-first", busy_forgeries::an_outvoted_host_serves_on_when_the_others_fail_amid_its_copy, &[Progress]),
    // After that, devices are sent their shapes afresh, whichever host they use.
    Guard::seeds("devices-keep-mended-rows", Forgery, &[Convergence]),

    // == Lost cuts ==
    // A device gives up a cut that no server has.
    Guard::scene("lost-cut-is-awaited", lost_cuts::a_till_gives_up_just_the_cut_that_is_lost, &[Durability]),
    // But not while a member is away.
    Guard::scene("cut-of-absent-server-is-lost", lost_cuts::a_till_gives_up_just_the_cut_that_is_lost, &[Durability]),
    // A group that has come late is skipped if it then comes on time.
    Guard::scene("late-group-merged-again", lost_cuts::a_cut_that_comes_after_all_counts_once, &[Exactness]),
    // The alarm outlasts a restart.
    Guard::scene("restart-drops-lost-history", lost_cuts::the_alarm_for_lost_history_outlasts_a_power_cut, &[Alarm]),
    // A version that was replaced before it came is dropped.
    Guard::scene("replaced-version-comes-back", lost_cuts::a_row_that_was_removed_does_not_come_back_with_its_lost_cut, &[Exactness]),
    // The server that takes a sale on a lost grant tells its lender.
    Guard::scene("lost-cut-loses-its-sales", lost_cuts::a_seat_that_was_sold_in_a_lost_cut_is_not_sold_again, &[NoOversell]),
    Guard::scene("lost-grant-stays-on-sale", lost_cuts::a_seat_that_an_outbox_sold_on_a_lost_grant_is_not_sold_again, &[NoOversell]),
    Guard::scene("salvage-drops-covered-groups", lost_cuts::nor_is_it_if_its_till_has_been_salvaged, &[NoOversell]),
    Guard::scene("salvaged-sale-stays-on-sale", lost_cuts::nor_is_it_if_its_till_has_been_salvaged, &[NoOversell]),
    // A doubt stops cuts, and no device starts over until it has done so at every member.
    Guard::scene("cut-during-doubt", lost_cuts::nothing_is_shown_until_an_operator_ends_a_doubt, &[Causality]),
    Guard::scene("start-over-before-all-have-stopped", lost_cuts::nothing_is_shown_until_an_operator_ends_a_doubt, &[Causality]),
    // A host that meets two decisions with one number stops the cluster.
    Guard::scene("fork-goes-unnoticed", lost_cuts::a_forked_seam_sells_nothing_whatever_the_flag, &[NoOversell]),
    // One absent member explains no missed cut, even if it wrote that.
    Guard::scene("absent-writer-explains-a-cut", lost_cuts::grants_wait_for_a_missed_cut_and_go_on_unaided, &[NoOversell]),
    // A leader lends nothing until its own cut says that the doubt has ended.
    Guard::scene("leader-lends-during-doubt", lost_cuts::a_leader_that_lags_lends_nothing_that_was_sold_in_lost_history, &[NoOversell]),
    // That sale is no double spend.
    Guard::scene("use-of-lost-right-is-a-double-spend", lost_cuts::a_till_that_sold_once_on_a_lost_grant_is_not_accused, &[Alarm]),

    // == Sessions and cuts ==
    // A server takes uploads only once it has applied all that the device has seen. (The device gets no cut, so that
    // only its uploads can do harm.)
    Guard::scene("upload-before-causes", lost_cuts::a_server_that_is_behind_takes_no_upload, &[Causality]),
    // A device drops the shapes that a new role forbids as soon as it hears of that role.
    Guard::scene("forbidden-shape-announced", devices::a_device_announces_no_shape_that_its_new_role_forbids, &[Soundness]),
    // A salvaged device uploads only where all that any host of its home has is merged.
    Guard::scene("salvage-asks-one-host", outboxes::a_stand_in_does_not_replace_a_group_that_a_cut_off_host_has_received, &[Durability, Soundness]),
    // Or any that it once had.
    Guard::scene("salvage-forgets-old-hosts", outboxes::a_stand_in_does_not_replace_a_group_that_a_replaced_host_has_received, &[Durability, Soundness]),
    // Also before the seam's epoch shows the move.
    Guard::scene("salvage-overlooks-a-move", outboxes::a_stand_in_does_not_replace_a_group_while_its_hosts_seam_has_yet_to_move, &[Durability, Soundness]),
    // A group in quarantine takes the place of its stand-in.
    Guard::scene("stand-in-hides-quarantine", outboxes::a_stand_in_brings_its_group_out_of_quarantine, &[Durability]),
    // Accepted groups are queued for the lane only once the last are merged.
    Guard::scene("accept-queues-again", outboxes::accepted_groups_go_into_the_lane_once_however_often_the_operator_asks, &[LiveFirst]),
    // A device that knows that it is revoked confirms no sale.
    Guard::scene("revoked-device-confirms", barred_tills::a_till_that_knows_of_its_revocation_sells_nothing_that_it_holds, &[RevokedStops]),
    // A device is never sent a cut that lacks its position.
    Guard::seeds("cut-behind-device", General, &[Causality, Exactness]),
    // A new shape gets all its rows, not just those changed since the device's last cut.
    Guard::seeds("new-shape-gets-only-changes", General, &[Causality, Exactness]),
    // A cut waits until every held shape can be brought to it.
    Guard::seeds("cut-leaves-a-shape-behind", General, &[Causality, Exactness]),
    // A device that has missed collected tombstones is sent its shapes afresh.
    Guard::seeds("resume-past-lost-tombstones", General, &[Causality, Exactness]),
    // A detached read is answered only after a cut that includes it.
    Guard::seeds("read-before-cut", General, &[Causality, Exactness]),
    // A piece of a catch-up has each row as it is now, not as it was at the piece's end.
    Guard::scene("piece-has-stale-rows", pieces::a_gate_keeps_no_older_row_from_a_host_that_it_visits_amid_its_catch_up, &[Causality, Exactness]),
    // A look back goes only as far as there are tombstones.
    Guard::scene("look-back-past-horizon", devices::a_gate_that_missed_forgotten_removals_is_not_served_from_anothers_scan, &[Exactness]),
    // A piece moves a device's bookmark on only as far as the piece goes.
    Guard::scene("bookmark-ahead-of-piece", pieces::a_gate_that_resumes_after_a_piece_misses_no_cut, &[Causality, Exactness]),
    // A device is resumed from the last seconds' changes only if none of those that it needs has been dropped.
    Guard::seeds("resume-past-dropped-changes", General, &[Causality, Exactness, Convergence]),
    // A shape's changes are kept while a device is catching up on it.
    Guard::scene("changes-age-during-a-pass", standstills::a_long_first_sync_ends_although_rows_are_removed_meanwhile, &[Progress]),
    // Changes that a device's catch-up would outlast are staged before they overflow.
    Guard::scene("changes-overflow-a-pass", standstills::a_first_sync_ends_although_its_shape_is_rewritten_meanwhile, &[Progress]),
    // A shape whose passes are spoilt for lack of room gets more.
    Guard::scene("room-never-widens", standstills::a_first_sync_ends_at_a_server_that_is_to_keep_no_changes, &[Progress]),
    // A lane's backlog does not wait for the beat.
    Guard::scene("backlog-waits-for-the-beat", standstills::the_smallest_and_rarest_batches_still_carry_what_devices_write, &[Progress]),
    // A pass gathers rows over several pages before it sends them.
    Guard::scene("pass-sends-every-page", standstills::a_gate_that_missed_scattered_changes_gets_them_in_few_round_trips, &[Progress]),
    // A device that small pieces do not bring to a cut is sent larger ones.
    Guard::scene("pieces-never-grow", standstills::a_far_gate_with_many_quiet_shapes_keeps_up_with_a_busy_one, &[Progress]),
    // A row that a step could not afford to read keeps its place among the changes.
    Guard::scene("unread-row-forgets-changes", standstills::a_gate_keeps_up_with_groups_that_touch_many_spilled_rows, &[Progress]),
    // A store that no longer hears from its log sends its devices away.
    Guard::scene("blocked-log-goes-unnoticed", standstills::a_gate_leaves_a_server_whose_log_is_blocked, &[Progress]),
    // A detached read keeps its first answer until a cut includes it.
    Guard::scene("later-answer-replaces-first", standstills::a_detached_read_of_a_busy_scope_is_answered_at_a_far_server, &[Progress]),

    // == Admission ==
    // Bulk goes in only by credit.
    Guard::scene("bulk-without-credit", bulk::live_sales_pass_a_returning_site_on_any_machine, &[LiveFirst]),
    // The credit is what keeps live waits short on this machine.
    Guard::scene("credit-ignores-turns", bulk::live_sales_pass_a_returning_site_on_any_machine, &[LiveFirst]),
    // And what a site's gates can store.
    Guard::scene("credit-ignores-gates", bulk::a_backlog_goes_no_faster_than_its_gates, &[LiveFirst]),
    // But the slowest of them have a say only for a moment.
    Guard::scene("stragglers-hold-up-a-backlog", bulk::a_few_very_slow_gates_hold_a_backlog_up_only_for_a_moment, &[Progress]),
    // And what the other hosts can merge.
    Guard::scene("credit-ignores-neighbours", bulk::a_backlog_goes_no_faster_than_its_slowest_host, &[LiveFirst]),
    // The shortest backlog goes first.
    Guard::scene("backlogs-share-evenly", bulk::most_tills_are_done_long_before_the_last, &[LiveFirst]),
    // Live work past its bound queues like bulk.
    Guard::scene("live-without-bound", bulk::an_overloaded_region_keeps_its_devices_and_recovers, &[LiveFirst]),

    // == The device ==
    // A run's id is drawn at random at every open. A counter on the disk would go back with the disk.
    Guard::seeds("run-id-from-disk", General, &[Durability]),
    // A database that is behind its witness gives up its rights.
    Guard::scene("witness-ignored", barred_tills::a_till_that_is_restored_from_before_a_sale_does_not_make_it_again, &[NoOversell]),
    // Where a copy cannot be noticed, each run is a holder of its own.
    Guard::scene("one-run-rights-are-inherited", one_run::a_copy_neither_sells_nor_hands_back_what_its_original_holds, &[NoOversell]),
    // Such a run hands back all that it holds as it closes.
    Guard::scene("one-run-rights-stay-at-a-close", one_run::what_a_run_holds_as_it_closes_offline_is_free_once_a_later_run_has_synced, &[NoLeak]),
    // A device shows its own group only once that is saved.
    Guard::scene("shown-before-saved", devices::what_a_device_has_shown_of_its_own_outlasts_a_power_cut, &[Causality]),
    // And a cut only once a power cut cannot take it back.
    Guard::scene("cut-shown-before-saved", devices::what_a_device_has_shown_of_others_outlasts_a_power_cut, &[Causality]),
    // An answer waits for the sync of any cut that it has read.
    Guard::scene("answer-outruns-the-cut-it-read", devices::what_a_transaction_has_told_of_others_outlasts_a_power_cut, &[Causality]),
    // A page waits for the sync of the cut before it.
    Guard::scene("page-outruns-its-cut", devices::the_cut_before_a_page_outlasts_a_power_cut, &[Causality]),
    // A cut's row takes the place of any that is still waiting to be filed.
    Guard::seeds("unfiled-row-outranks-cut", Chase, &[Causality, Exactness]),
    // A layer stays until all its rows have been filed.
    Guard::seeds("layer-dropped-half-filed", Chase, &[Causality, Exactness]),

    // == Seams ==
    // A starting voter learns from all the others whatever it could have promised, and does not trust its own disk.
    Guard::scene("voter-trusts-its-disk", voters::a_voter_that_has_restarted_makes_no_quorum_beside_a_silent_one, &[NoOversell]),
    // A voter has rejoined only once what it has learnt is synced.
    Guard::scene("rejoined-before-sync", disks::a_voter_is_repaired_only_once_what_it_has_learnt_is_on_its_disk, &[Progress]),
    // A voter syncs an empty memory before it helps to found an epoch.
    Guard::scene("founds-before-sync", disks::a_new_seam_outlasts_a_crash_of_one_voter_and_the_loss_of_another, &[Progress]),
    // Nobody can vouch for a voter that remembers nothing.
    Guard::scene("empty-disk-vouched-for", disks::nobody_can_vouch_for_an_empty_disk, &[NoOversell]),
    // A unit that is lent and has no sale is not called "sold out".
    Guard::seeds("held-told-as-sold-out", General, &[TrueRefusal]),
    // Nobody says "sold out" on the word of a leader that may have been replaced.
    Guard::scene("replaced-leader-says-sold-out", restocks::nobody_hears_sold_out_from_a_leader_that_has_been_replaced, &[TrueRefusal]),
    // Nor from a cache that may be behind.
    Guard::scene("router-says-sold-out-unchecked", restocks::nobody_hears_sold_out_from_a_router_that_is_behind, &[TrueRefusal]),
    // New stock waits until every lease on its item has ended.
    Guard::scene("restock-outruns-a-lease", leases::new_stock_waits_out_a_silent_lease_whatever_the_clocks_do, &[TrueRefusal]),
    // So does a refund.
    Guard::scene("refund-outruns-a-lease", leases::so_does_a_refund, &[TrueRefusal]),
    // A holder that does not answer is waited out.
    Guard::scene("silent-lease-is-not-waited-out", leases::new_stock_waits_out_a_silent_lease_whatever_the_clocks_do, &[TrueRefusal]),
    // A new leader ends the leases of the last.
    Guard::scene("new-leader-ignores-leases", leases::a_new_leader_waits_out_the_leases_of_the_last, &[TrueRefusal]),
    // An item's first lease waits until the row that tells of it is committed.
    Guard::scene("lease-outruns-its-row", leases::no_lease_is_given_that_the_next_leader_could_miss, &[TrueRefusal]),
    // A router that has let go takes no lease that it had asked for before.
    Guard::scene("ended-lease-comes-late", leases::a_lease_that_comes_after_its_end_is_worth_nothing, &[TrueRefusal]),
    // A device lets go of its lease before it says that it has.
    Guard::scene("ended-lease-is-used", leases::a_web_shop_lets_go_before_new_stock_is_answered, &[TrueRefusal]),
    // A router lets go only once its devices have, or have been waited out.
    Guard::scene("device-is-not-waited-for", leases::a_router_waits_out_a_web_shop_that_does_not_answer, &[TrueRefusal]),
    // That goes for the devices of its last start too.
    Guard::scene("restart-forgets-devices-leases", leases::a_router_waits_out_the_web_shops_of_its_last_start, &[TrueRefusal]),
    // A device's lease ends by itself.
    Guard::scene("lease-outlasts-its-time", leases::a_web_shops_lease_ends_by_itself_while_its_router_is_paused, &[TrueRefusal]),
    // A forced epoch restocks nothing until a majority has its charter.
    Guard::scene("force-restocks-unheard", restocks::old_voters_do_not_say_sold_out_if_a_force_loses_its_majority_at_once, &[TrueRefusal]),
    // The root refuses no claim that a router has sent it for lack of the item's listing.
    Guard::scene("new-item-is-unavailable", restocks::a_new_item_sells_although_the_tills_server_has_yet_to_hear_of_its_keeper, &[TrueRefusal]),
    // A till that was refused is told when units come back.
    Guard::seeds("refund-wakes-nobody", General, &[OfferedAgain]),
    // An item is "sold out" only when it has no unit left, whatever the size of the order.
    Guard::seeds("large-order-told-sold-out", General, &[TrueRefusal]),
    // A basket may overdraw its device's rate of claims.
    Guard::scene("basket-paid-line-by-line", rates::a_basket_is_sold_although_it_has_more_lines_than_its_role_may_claim_in_a_second, &[Progress]),
    // A pending sale that waits for another's verdict lets that one go first.
    Guard::scene("crowded-sale-stays-ahead", rates::pending_sales_at_a_roles_limit_leave_each_other_some_of_its_rate, &[Progress]),
    // A pending sale that is put off for long keeps to one claim, which its role's limit has counted already.
    Guard::scene("put-off-claim-blocks-its-retries", rates::a_pending_sale_gets_recalled_seats_although_its_role_has_room_for_only_one_claim, &[Progress]),
    // And for long enough that the limit has stopped counting the last one.
    Guard::scene("insisting-turn-ends-too-soon", rates::it_is_settled_however_slowly_and_whenever_they_come_back, &[Progress]),
    // The end of a shift cancels the claims that earlier runs made at other sites.
    Guard::scene("shift-forgets-earlier-runs", shifts::a_shift_ends_with_what_the_last_run_claimed_at_another_site, &[NoLeak]),
    // Such a claim waits until the disk has its site.
    Guard::scene("claim-outruns-its-entry", shifts::a_shift_ends_with_what_was_claimed_just_before_a_power_cut, &[NoLeak]),
    // After a crash, it cancels at every seam that may keep one of the root's items.
    Guard::scene("crash-forgets-root-claims", shifts::a_shift_ends_with_what_the_last_run_claimed_at_a_stock_scope, &[NoLeak]),
    // It does without only those stock scopes that keep nothing that it claimed.
    Guard::scene("shift-ends-without-the-keeper", shifts::a_shift_waits_for_the_keeper_of_what_was_claimed, &[NoLeak]),
    // A site that has cancelled leaves the list, so that later shifts can end without it.
    Guard::scene("cancelled-site-stays-listed", shifts::a_site_is_not_awaited_again_once_it_has_cancelled, &[Progress]),
    // Also with the lines that a server comes to in a later turn.
    Guard::scene("basket-paid-turn-by-turn", rates::such_a_basket_is_sold_although_a_server_takes_it_in_several_turns, &[Progress]),
    // A pending sale waits for a site that may have its units.
    Guard::scene("silent-site-declines-pending-sale", plenty::a_pending_sale_waits_for_a_site_whose_seam_is_stuck, &[TrueDecline]),
    // A customer waits for the sites' replies, also for longer than a recall lasts.
    Guard::scene("gathering-ends-before-its-customer", slow_sites::a_lone_customer_gets_all_that_is_free_although_a_site_is_slow, &[NoLeak]),
    // And for longer than a pending sale's claim is pursued.
    Guard::scene("claim-ends-before-its-customer", slow_sites::a_patient_customer_gets_all_that_is_free_although_a_site_is_very_slow, &[NoLeak]),
    // A till whose stock was recalled asks for more.
    Guard::scene("recall-ends-top-ups", plenty::a_till_is_stocked_again_after_a_recall, &[Stocked]),
    // A till says when its demand has lapsed, although it has enough.
    Guard::scene("lapsed-demand-is-never-told", plenty::a_till_is_stocked_once_anothers_large_orders_are_long_past, &[Stocked]),
    // Its share then goes to those that are short.
    Guard::scene("lapsed-demand-moves-nothing", plenty::a_till_is_stocked_once_anothers_forecast_is_withdrawn, &[Stocked]),
    // A till that has restarted says what its demand now is.
    Guard::scene("demand-outlives-restart", plenty::a_till_is_stocked_although_the_one_whose_demand_has_lapsed_was_restarted, &[Stocked]),
    // A top-up that its site has nothing for goes on to the item's own seam.
    Guard::scene("top-up-ends-at-the-site", plenty::a_till_is_stocked_with_units_that_its_site_has_given_back, &[Stocked]),
    // A router asks afresh for what it has cached, once it may have missed an update.
    Guard::seeds("stale-availability-trusted", General, &[OfferedAgain, NoLeak]),

    // == Loans ==
    // No timeout frees a right.
    Guard::seeds("timeout-frees-rights", General, &[NoOversell]),
    // A seam grants no claim that was cancelled at the end of a shift.
    Guard::seeds("cancelled-claim-granted", General, &[NoLeak]),
    // A return frees only what is still out on its grant.
    Guard::seeds("return-frees-twice", General, &[NoOversell]),
    // A refund that comes before its sale is kept until the sale does.
    Guard::seeds("early-refund-dropped", General, &[NoLeak]),
    // A write replaces what its device wrote in an earlier run, also under a key that the device does not hold.
    Guard::seeds("own-write-outlives-restart", General, &[Exactness]),
    // A change to stock that was refused is refused again, if a late copy of it comes.
    Guard::seeds("refused-change-forgotten", General, &[NoLeak]),
    // A change to stock that an app repeats under its idempotency key is made once.
    Guard::seeds("idempotency-key-ignored", General, &[NoOversell, NoLeak]),
    // A right is retired only when its last unit is back.
    Guard::seeds("right-retired-early", General, &[NoOversell, NoLeak]),
    // A use of a right that has been retired is a second one.
    Guard::seeds("no-alarm-after-retirement", General, &[Alarm, Convergence]),
    // An alarm outlasts its right.
    Guard::seeds("retirement-clears-alarm", General, &[Alarm, Convergence]),
    // A second use of a right that has been retired is kept.
    Guard::seeds("use-of-retired-right-rejected", General, &[Soundness, Progress]),
    // A hand-back that only the lender merged raises the alarm.
    Guard::seeds("hand-back-unconfirmed", Forgery, &[Alarm]),

    // == Dealing to sites ==
    // What the root deals to a site stops being free at the root.
    Guard::seeds("dealt-stays-free", General, &[NoOversell]),
    // What a site gives back stops being free at the site.
    Guard::seeds("given-back-stays-free", General, &[NoOversell]),
    // The root frees only what a site has given back since its last notice.
    Guard::seeds("given-back-frees-twice", General, &[NoOversell]),
    // A site frees only what it was dealt since the root's last notice.
    Guard::seeds("dealt-frees-twice", General, &[NoOversell]),
    // No unit is dealt to the same site twice.
    Guard::seeds("dealt-again-to-a-site", General, &[NoLeak]),
    // Each decision's notice has a row of its own, since it says only what is new.
    Guard::seeds("notice-replaces-the-last", General, &[NoLeak]),

    // == Changing the cluster, and forcing a seam ==
    // A removed server takes part for as long as it votes.
    Guard::seeds("removed-voter-ignored", Ousting, &[Progress]),
    // A member that is silent is sent the cluster map, since it may know of nobody to ask.
    Guard::scene("no-map-for-silent-member", orders::a_wiped_server_that_knows_no_member_is_told_of_them, &[Progress]),
    // A server reads the placement from its cut at every start.
    Guard::scene("cut-unread-at-start", orders::a_power_cut_does_not_take_back_an_order_that_was_agreed, &[Durability]),
    // A server does not count its own pause, or its clock's leap, as another's silence.
    Guard::scene("own-pause-counts-as-silence", orders::a_clock_that_leaps_does_not_replace_a_host_that_is_restarting, &[Soundness]),
    // A start that a charter names goes on without a voter that has died.
    Guard::scene("founder-waits-for-the-dead", voters::a_seam_goes_on_although_a_voter_dies_as_it_is_handed_over, &[Progress]),
    // No later start does.
    Guard::scene("every-start-is-a-founder", voters::a_founder_that_has_restarted_waits_for_all_the_others, &[NoOversell]),
    // A voter that is new to an epoch, on a disk that was not emptied, can be vouched for.
    Guard::scene("newcomer-taken-for-emptied", voters::a_voter_that_restarts_as_a_seam_is_handed_to_it_can_be_vouched_for, &[Progress]),
    // A voter that missed the founding of an epoch is no lost disk.
    Guard::scene("latecomer-counts-as-a-lost-disk", latecomers::a_voter_that_missed_a_handover_and_one_lost_disk_stop_nothing, &[Progress]),
    // It is enough that its disk has seen the start which the charter names.
    Guard::scene("named-start-is-forgotten", latecomers::a_latecomer_need_not_have_heard_from_every_member, &[Progress]),
    // A garbled tail in a redundant file does not change that.
    Guard::scene("old-gap-erases-the-starts", latecomers::a_latecomer_whose_tails_were_garbled_is_not_a_lost_disk, &[Progress]),
    // But a voter that another has met is no latecomer.
    Guard::scene("old-disk-taken-for-a-latecomer", latecomers::an_old_disk_beside_an_empty_one_is_no_latecomer, &[NoOversell]),
    // Nor is one whose disk may have been emptied.
    Guard::scene("emptied-disk-taken-for-a-latecomer", latecomers::two_empty_disks_are_noticed_by_a_voter_that_has_met_only_one, &[NoOversell]),
    // A voter that is told to found a seam writes an empty memory at once.
    Guard::scene("order-to-found-leaves-no-trace", latecomers::voters_that_were_all_stopped_before_they_met_found_their_seams, &[Progress]),
    // Two voters whose logs have lost synced records do not answer for each other.
    Guard::scene("damaged-logs-count-as-sound", voters::two_damaged_seam_logs_stop_the_seam_until_it_is_forced, &[NoOversell]),
    // But they have lost nothing while they were only filling with batches.
    Guard::scene("batches-put-the-lull-off", voters::one_bad_bit_among_the_batches_of_each_quiet_seam_log_stops_nothing, &[Progress]),
    // Nor has a log whose tail is garbled, because an earlier tail was, which has since been synced.
    Guard::scene("old-gap-counts-against-a-garbled-tail", voters::tails_garbled_one_after_another_are_not_a_second_lost_disk, &[Progress]),
    // A leader that waits in vain for an earlier decision is not repaired.
    Guard::scene("stuck-seam-is-repaired", voters::a_seam_whose_last_decision_is_in_no_log_says_so_and_can_be_forced, &[Alarm]),
    // The seams' log keeps the batches that its decisions come after.
    Guard::scene("seam-log-keeps-no-batches", voters::a_seam_whose_last_decision_is_in_no_log_goes_on_by_itself, &[Progress]),
    // And not only until it is next rewritten.
    Guard::scene("rewrite-drops-the-past", voters::a_seam_whose_last_decision_is_in_no_log_goes_on_by_itself, &[Progress]),
    // Those that wait for an absent member hold up no pruning.
    Guard::scene("unheld-steps-pin-the-seam-log", voters::seam_logs_are_pruned_while_some_of_their_batches_wait_for_an_absent_member, &[Progress]),
    // And yet they are kept.
    Guard::scene("unheld-steps-go-with-their-files", voters::seam_logs_are_pruned_while_some_of_their_batches_wait_for_an_absent_member, &[Durability]),
    // A server that can neither replay nor copy what it lacks raises an alarm.
    Guard::scene("dead-end-is-silent", disks::hosts_that_can_never_catch_up_raise_an_alarm, &[Alarm]),
    // A state keeps its copy of a batch until the floor has passed that.
    Guard::scene("copies-go-before-the-floor", disks::hosts_that_lack_a_batch_which_no_log_has_catch_up, &[Progress]),
    // A router passes on the refusal of a pending sale, although it has given the claim up.
    Guard::scene("late-refusal-is-dropped", patience::pending_sales_are_declined_although_a_commit_outlasts_their_claims, &[Progress]),
    // A pending sale waits only for the refunds that its till may have seen.
    Guard::scene("endless-refunds-keep-sales-pending", patience::pending_sales_end_although_their_items_refunds_never_do, &[Progress]),
    // A slice's refusal waits for no commit, so the claim has time left for the item's own seam.
    Guard::scene("slice-refusal-awaits-a-commit", patience::a_pending_sale_gets_past_a_slice_whose_commits_outlast_its_claims, &[Progress]),
    // A grant that comes after a pending sale's turn serves that sale.
    Guard::scene("late-grant-goes-back", patience::a_pending_sale_is_settled_although_a_grant_takes_longer_than_its_turn, &[Progress]),
    // A force first emits the decisions that the present voters have in their logs.
    Guard::scene("force-forgets-the-logs", voters::a_force_keeps_a_decision_that_only_a_dead_leader_has_emitted, &[NoOversell]),
    // But not what a leader proposed in vain.
    Guard::scene("force-keeps-a-failed-proposal", legacies::a_force_leaves_out_what_a_restarted_leader_could_not_commit, &[Convergence]),
    // So a leader emits nothing that a force could take for that.
    Guard::scene("emits-before-its-commit-is-noted", legacies::a_force_keeps_what_a_restarted_leader_had_emitted, &[NoOversell]),
    // A starting voter waits for a leader whose term is over, and so tells it.
    Guard::scene("outdated-leader-is-not-told", legacies::a_starting_voter_tells_a_leader_of_a_later_term, &[Progress]),
    // Nor does it send another voter a decision that it could forget.
    Guard::scene("proposal-is-sent-before-its-sync", legacies::a_force_leaves_out_a_proposal_that_its_author_has_forgotten, &[Convergence]),
    // Or tell one to a voter that is starting, before or after a restart of its own.
    Guard::scene("proposal-is-told-before-its-sync", legacies::a_starting_voter_copies_no_proposal_that_its_leader_could_forget, &[Convergence]),
    Guard::scene("replayed-log-is-told-before-its-sync", legacies::a_starting_voter_copies_no_proposal_that_a_restarted_leader_could_forget, &[Convergence]),
    // A voter takes no entry from an earlier start of one that it has answered, nor keeps that start's answer.
    Guard::scene("entry-outlives-its-start", legacies::a_voter_takes_no_proposal_that_its_leader_has_since_lost, &[Convergence]),
    Guard::scene("answer-outlives-its-start", legacies::a_starting_voter_copies_no_proposal_that_its_leader_has_since_lost, &[Convergence]),
    // A force waits for its cut to have the decisions that the logs have dropped.
    Guard::scene("force-outruns-its-cut", legacies::a_force_waits_for_the_decisions_that_the_voters_have_dropped_from_their_logs, &[NoOversell]),
    // A voter takes a decision from its leader only once it has the causes.
    Guard::scene("entry-overtakes-its-causes", lost_regions::a_seam_goes_on_without_a_region_whose_uplink_was_behind, &[Progress]),
    // A decision outlives a cause that it did not use.
    Guard::scene("orphaned-decision-is-dropped", voters::a_seam_goes_on_by_itself_although_its_own_logs_have_lost_the_batch_too, &[Progress]),
    // A takeover raises no alarm while a member is away, which may have what it waits for.
    Guard::scene("takeover-alarm-ignores-the-absent", legacies::a_takeover_that_waits_for_an_absent_site_raises_no_alarm, &[Alarm]),
    // Nor while that is on its way.
    Guard::scene("takeover-alarm-ignores-the-backlog", legacies::a_takeover_that_waits_for_an_absent_site_raises_no_alarm, &[Alarm]),
    // An emptied disk counts as sound again only once every member has told it of the seams' epochs.
    Guard::scene("seasoned-by-a-majority", voters::nobody_can_vouch_for_an_emptied_disk_that_has_not_heard_of_its_epoch, &[NoOversell]),
    // A voter that has answered a force takes no more part in the old epoch.
    Guard::scene("promise-spares-the-old-epoch", voters::a_force_by_a_host_that_is_no_voter_overrules_nothing, &[NoOversell]),
    // That goes for the voters that are not forcing, too.
    Guard::scene("only-the-forcer-promises", voters::a_voter_that_returns_as_its_seam_is_forced_decides_nothing, &[NoOversell]),
    // Nor does it take part in a forced one that would lose to that force.
    Guard::scene("promise-spares-a-rival", voters::two_survivors_that_are_both_ordered_to_force_overrule_nothing, &[NoOversell]),
    // Not even after a restart.
    Guard::scene("promise-ends-with-its-start", voters::a_promise_to_a_force_outlasts_a_power_cut, &[NoOversell]),
    // Such a voter finishes a force that is left undone.
    Guard::scene("force-is-left-undone", voters::a_force_that_is_left_undone_is_finished_once_all_the_voters_are_there, &[Progress]),
    // A host is repaired only once it votes in its scopes' seams.
    Guard::scene("repaired-without-a-vote", voters::a_host_that_a_force_left_out_is_repaired_only_once_it_votes_again, &[Progress]),
    // Forcing the root, or changing the members, takes a majority of them.
    Guard::scene("minority-is-majority", schisms::a_minority_can_neither_force_the_root_nor_shrink_the_cluster, &[Convergence]),
    // The floor never leaves half of the members behind.
    Guard::scene("minority-prunes", schisms::the_sides_merge_however_much_each_has_written, &[Convergence]),
    // After a start, a member counts for no majority until it has heard from enough others.
    Guard::scene("forgetful-member-counts", schisms::the_sides_merge_if_a_server_that_backed_the_force_loses_its_disk_and_joins_the_old_voters, &[Convergence]),
    // It need not have the members of its cluster map in a checkpoint for that.
    Guard::scene("lost-members-block-ratification", schisms::a_force_is_ratified_although_the_last_change_of_members_is_in_no_cut, &[Progress]),
    // A forced root takes in what its old voters have ruled about devices.
    Guard::scene("overruled-revocation-is-lost", schisms::what_the_old_voters_ruled_about_devices_outlasts_the_force, &[Durability]),
    // No order replaces their placement before that.
    Guard::scene("order-replaces-overruled-placement", schisms::what_the_old_voters_ruled_about_devices_outlasts_the_force, &[Durability]),
    // A removed server whose key is distrusted is shut out, although a force has overruled that order.
    Guard::scene("overruled-shut-out-is-lost", schisms::a_shut_out_that_only_the_old_voters_had_outlasts_the_force, &[Durability]),
    // And a revocation that a reinstatement has answered stays answered.
    Guard::scene("overruled-revocation-counts-again", schisms::what_the_old_voters_ruled_about_devices_outlasts_the_force, &[Durability]),
    // A unit that a forced seam finds to be out twice is not freed by its return from one place.
    Guard::seeds("unit-out-twice-freed", Ousting, &[NoOversell]),
    // A forced seam looks for an overruled version of an item before it uses the copy that it has kept.
    Guard::scene("kept-item-hides-overruled-version", books::a_forced_leader_lends_nothing_that_it_has_learnt_its_old_voters_sold, &[NoOversell]),
    // A forced seam writes all of an item's pages when it first writes the item.
    Guard::scene("forced-seam-lacks-pages", books::a_finely_split_item_stays_whole_when_its_seam_is_forced, &[NoLeak]),
    // A forced keeper asks the holder's home about a loan that one of its epochs may have emptied.
    Guard::seeds("overruled-refund-lost", Usurping, &[NoLeak]),
    // Overruled decisions raise an alarm when they turn up.
    Guard::seeds("no-alarm-for-overruled", Ousting, &[NoOversell]),
    // The root keeps off sale what a forced site has lent, although its old voters gave it back.
    Guard::seeds("root-sells-what-site-lent", Ousting, &[NoOversell]),
    // A host's silence counts only since its scope has had a quorum.
    Guard::scene("outage-counts-as-silence", orders::no_host_is_replaced_because_its_sites_uplink_returns, &[Soundness]),
    // A removed server makes each placement that it hears of durable.
    Guard::scene("removed-server-forgets", orders::a_removed_server_remembers_the_latest_members_through_a_crash, &[Durability]),

    // == Keeping and forgetting ==
    // A server stores the founding placement, and drops nothing for a file that is only a list of addresses.
    Guard::scene("any-file-drops-scopes", last_copies::a_site_that_is_cut_off_keeps_its_scope_when_it_starts_with_a_newer_file, &[Durability]),
    // A file says who the members are only at the founding.
    Guard::scene("edited-file-is-believed", last_copies::an_edited_file_changes_nothing_even_on_an_empty_disk, &[Durability]),
    // No decree rests on a founding file that another server's differs from.
    Guard::scene("founding-files-uncompared", last_copies::a_server_that_was_founded_with_another_file_raises_no_floor_and_takes_no_order, &[Durability]),
    // A server whose log skips ahead keeps its rows until it has a whole copy.
    Guard::scene("skip-deletes-scopes", last_copies::the_last_host_keeps_its_old_rows_and_a_backup_brings_them_back, &[Durability]),
    // A server drops a scope only for hosts that go by the same placement.
    Guard::scene("drops-for-hosts-of-another-placement", last_copies::a_former_host_keeps_a_scope_while_its_hosts_go_by_another_placement, &[Durability]),
    // Long logs leave behind a server that lags, as they do one that is absent.
    Guard::scene("laggard-pins-the-floor", pruning::one_server_that_lags_does_not_keep_the_others_from_pruning, &[Progress]),
    // Gossip leaves out a lane that stands at the floor, even to the server that still waits to hear of it.
    Guard::scene("floor-hides-acknowledgement", pruning::a_server_that_was_deaf_while_the_floor_passed_its_batches_serves_again, &[Progress]),
    // A log does not wait while its files are deleted.
    Guard::scene("log-waits-for-deletions", pruning::sales_go_on_while_slow_disks_prune_a_long_log, &[Progress]),
    // A long log raises no alarm while it is getting shorter.
    Guard::scene("pruning-alarm-ignores-headway", pruning::a_log_that_is_being_pruned_raises_no_alarm, &[Alarm]),
    // A copy counts its source's silence in its own store's ticks.
    Guard::scene("own-stall-blamed-on-source", rebuilding::a_copy_outlasts_a_stall_of_the_server_that_takes_it, &[Progress]),
    // A copy asks less often once pages come twice.
    Guard::scene("copy-ignores-thin-link", rebuilding::a_copy_gets_through_a_thin_link, &[Progress]),
    // And it waits longer for a source once it has given one up.
    Guard::scene("copy-starts-over-as-hastily", rebuilding::a_copy_gets_through_a_link_on_which_a_page_outlasts_its_patience, &[Progress]),
    // A pull waits longer once answers come late.
    Guard::scene("pulls-ignore-thin-link", rebuilding::a_catch_up_gets_through_a_thin_link, &[Progress]),
    // And its answers then get smaller.
    Guard::scene("sequels-ignore-thin-link", rebuilding::a_catch_up_gets_through_a_thin_link, &[Progress]),
    // A copy neither asks again nor gives up while a page is arriving.
    Guard::scene("copy-gives-up-an-arriving-page", rebuilding::a_copy_gets_through_however_long_a_page_takes, &[Progress]),
    // Its source keeps the snapshot meanwhile.
    Guard::scene("source-forgets-a-slow-copy", rebuilding::a_copy_gets_through_however_long_a_page_takes, &[Progress]),
    // A pull is not repeated while its answer is arriving.
    Guard::scene("arriving-supply-is-pulled-again", rebuilding::a_catch_up_gets_through_however_long_a_reply_takes, &[Progress]),
    // But other bulk does not put off one that was lost.
    Guard::scene("lost-pull-waits-for-all-bulk", rebuilding::a_lost_pull_is_soon_repeated_although_a_copy_keeps_arriving, &[Progress]),
    // Nor any repeat for ever.
    Guard::scene("lost-ask-waits-for-all-bulk", rebuilding::a_copy_repeats_a_lost_ask_although_other_bulk_keeps_arriving, &[Progress]),
    // Both ends of a copy bear a silence for as long as the copy has taken.
    Guard::scene("long-copy-is-dropped-in-haste", rebuilding::a_slowly_paced_copy_ends_although_its_source_is_away_for_a_while, &[Progress]),
    // A server that comes back does not wait for a peer that cannot hear it.
    Guard::scene("deaf-peer-is-waited-for", catching_up::a_deaf_server_does_not_stop_another_that_restarts, &[Progress]),
    // Nor long for other sites' lanes.
    Guard::scene("site-waits-for-its-uplink", catching_up::a_site_serves_again_without_waiting_for_its_uplinks_backlog, &[Progress]),
    // Other bulk does not keep a copy at a source that sends nothing.
    Guard::scene("deaf-source-is-excused-for-ever", rebuilding::a_copy_leaves_a_deaf_source_although_other_bulk_keeps_arriving, &[Progress]),

    // == Stock scopes ==
    // The root lends nothing of an item that a stock scope keeps.
    Guard::seeds("root-lends-listed-item", StockScopes, &[NoOversell, NoLeak]),
    // A change to such an item's stock is made by its keeper, and never to its listing.
    Guard::seeds("root-changes-listed-stock", StockScopes, &[NoLeak]),
    // A site heeds a call that a stock scope makes in its first decision.
    Guard::scene("first-call-ties-with-deal", books::a_stock_scope_can_gather_the_slices_in_its_very_first_decision, &[NoLeak]),
    // A claim that waits for a keeper that is cut off tries its site's slice again.
    Guard::scene("claim-stays-with-keeper", last_units::a_site_that_is_cut_off_from_the_keeper_sells_its_slice_to_the_end, &[NoLeak]),
    // And then only for what the till's own top-up has not met.
    Guard::scene("claim-never-shrinks", last_units::a_claim_shrinks_by_what_a_top_up_has_met, &[NoLeak]),
    // A till's own top-up never refuses its customer: it waits behind a large order, and a claim that it overtook is made again.
    Guard::scene("top-up-races-own-order", books::a_lone_customer_can_buy_all_that_is_left, &[NoLeak]),
    // A restore freezes the units that were free at a stock scope.
    Guard::seeds("restore-skips-stock-scope", StockScopes, &[NoOversell]),

    // == Backup and restore ==
    // A restore freezes the units that were free.
    Guard::seeds("restore-leaves-units-free", General, &[NoOversell]),
    // A backup brings each site's snapshot to the cut of the root's.
    Guard::seeds("backup-of-several-cuts", General, &[Causality, Exactness]),
    // A backup's cut includes all that the members' logs held when it began.
    Guard::scene("backup-of-any-cut", censuses::no_census_passes_behind_a_backlog, &[Durability]),
    // A backup fails if two members are silent.
    Guard::scene("backup-ignores-silent-pair", backups::no_backup_is_taken_of_one_side_of_a_partition, &[Durability]),
    // Only a server that serves gives a snapshot.
    Guard::scene("unfit-server-gives-backup", disks::a_server_that_was_wiped_gives_no_backup_until_it_has_caught_up, &[Durability]),
    // The server that takes a sale from before a restore tells its lender.
    Guard::seeds("late-sale-stays-frozen", Afterlife, &[NoOversell]),
    // A right that a restore lost is not taken for a retired one.
    Guard::seeds("lost-right-taken-for-retired", General, &[Alarm]),
    // A device is given a late group's mark only once all before it in its outbox are merged.
    Guard::scene("late-mark-passes-unmerged", outboxes::late_groups_stay_in_the_outbox_until_they_are_merged, &[Durability, Convergence]),
    // A restored cluster sends no cut until its recovery has ended.
    Guard::scene("cut-during-recovery", recoveries::nothing_is_shown_until_the_last_till_has_delivered, &[Causality, Exactness]),
    // That waits for every device.
    Guard::scene("roll-lacks-a-device", recoveries::nothing_is_shown_until_the_last_till_has_delivered, &[Causality, Exactness]),
    // A device is back only once all its late groups are merged.
    Guard::scene("back-before-its-groups", recoveries::nothing_is_shown_until_the_last_till_has_delivered, &[Causality, Exactness]),
    // Until then it gets no cut, even after the recovery.
    Guard::scene("cut-before-late-groups", recoveries::a_till_that_returns_after_the_flag_gets_no_cut_without_its_own_edits, &[Exactness]),

    // == Thin links ==
    // A device repeats no claim while its link is still carrying earlier copies.
    Guard::scene("repeats-fill-a-thin-link", thin_links::many_pending_sales_settle_over_a_thin_uplink, &[Progress]),
    // A server waits out TCP's longest pause for the rest of a message.
    Guard::scene("stalled-upload-starts-again", thin_links::a_large_group_gets_through_although_lost_packets_stall_it, &[Progress]),
    // A device waits for a large group for as long as it would take to get as far again.
    Guard::scene("device-drops-a-long-upload", thin_links::a_large_group_gets_through_although_lost_packets_stall_it, &[Progress]),

    // == Hints ==
    // A hint counts only with its author's signature.
    Guard::scene("hint-unsigned", hints::a_relay_cannot_alter_a_hint_or_keep_the_true_one_out, &[Hints]),
    // It counts only if its author's role may write its rows.
    Guard::scene("hint-outside-role", hints::a_stolen_gate_voids_no_ticket, &[Hints]),
    // It goes only to roles that may read them.
    Guard::scene("hint-sent-outside-role", hints::a_till_that_poses_as_a_gate_is_sent_no_hint, &[Hints]),
    // A neighbour is sent all that its summary lacks.
    Guard::scene("hints-not-caught-up", hints::a_relay_cannot_alter_a_hint_or_keep_the_true_one_out, &[Progress]),
    // A till's hint goes by two ways.
    Guard::scene("hints-go-one-way", hints::a_thief_who_poses_as_a_gate_swallows_no_refund, &[Progress]),
    // Gates that cannot reach each other recruit relays.
    Guard::scene("hints-not-relayed", hints::two_entrances_hear_each_other_through_a_row_of_tills, &[Progress]),
    // A gate that takes a relay over from another recruits it at once.
    Guard::scene("relay-handover-waits", hints::calls_that_are_dropped_at_once_do_not_unsettle_the_relays, &[Progress]),
    // A device drops a link once it has over eight.
    Guard::scene("neighbours-unbounded", hints::a_thief_who_poses_as_a_gate_swallows_no_refund, &[Soundness]),
    // The author that has most loses a page.
    Guard::scene("flood-evicts-others", hints::a_flood_neither_evicts_nor_delays_honest_hints, &[Progress]),
    // A revocation drops its device's hints.
    Guard::scene("revoked-hints-kept", hints::a_revocation_reaches_every_role_and_drops_its_devices_hints_for_good, &[Hints]),
    // A neighbour's revocation counts only with the authority's signature.
    Guard::scene("revocation-unsigned", hints::a_thief_can_neither_forge_a_revocation_nor_replay_one_that_was_lifted, &[Hints]),
    // It does not count once a reinstatement has answered it.
    Guard::scene("revocation-replayed", hints::a_thief_can_neither_forge_a_revocation_nor_replay_one_that_was_lifted, &[Hints]),

    // == Tickets ==
    // A refund reaches the gate list of every day of a pass.
    Guard::seeds("refund-misses-other-days", Tickets, &[Books, Admission]),
    // A refund of some places frees only their units.
    Guard::seeds("refund-frees-whole-line", Tickets, &[NoOversell]),
    // Of two gates' admissions of one person, the later is flagged.
    Guard::seeds("second-admission-unflagged", Tickets, &[Admission]),
];
