# The bugs that were open at 0.1.0

- [limits-6](../../journal/bugs/limits-6-scattered-refunds.md), what is left of it: refunds cannot add more than 1 MiB to one grant's loan, which takes a single grant of over a million units, and over 65,536 separate gaps. Further ones are kept, but their units stay off sale
  until other refunds close some gaps. Refunds that would add a run also wait while an item's free units are in over 32,768 separate runs.
  `every_other_unit_of_a_still_larger_grant_can_be_refunded_and_sold_again` and `a_refund_is_taken_however_scattered_the_free_units_are` are expected to fail.
- [stock-20](../../journal/bugs/stock-20-replaced-leader-says-sold-out.md), what is left of it: if a seam is forced while most of its old voters still run behind a partition, their side says "sold out" of an item that the forced seam has restocked.
  They cannot tell that from the others' death, so [stop them first](../../docs/incidents.md#forcing-a-seam). `nobody_hears_sold_out_from_the_old_voters_of_a_forced_seam` and `nobody_hears_sold_out_although_the_root_is_forced_without_any_of_its_voters` are expected to fail.
- [limits-1](../../journal/bugs/limits-1-refund-without-its-sale.md), what is left of it: if a restore or a salvage loses a sale, its refund or upgrade carries no mark in raw rows, or at an offline gate of a day that only the upgrade is for.
  Every other reader says that the sale was lost, and there is an alarm. In `lost_sales::`, `no_raw_row_ends_a_line_of_a_sale_that_is_not_there` and `an_offline_gate_of_another_day_marks_an_upgrade_whose_sale_is_lost` are expected to fail.
- [escrow-4](../../journal/bugs/escrow-4-seam-waits-for-a-force.md), what is left of it: if every server crashes, and one of the last 15 seconds' batches is then damaged in every lane log *and* in its voters' seam logs, a seam that has decided anything since grants nothing until an operator forces it.
  It raises `SeamStalled`. Bring its tills back before the force, or their lost sales' units can be sold again. `a_seam_goes_on_by_itself_although_its_own_logs_have_lost_the_batch_too` is expected to fail.
- [bounds-1](../../journal/bugs/bounds-1-fingerprints.md), what is left of it: a tampered device that reuses a group's name some 100,000 groups of its home later gets a receipt, and is not named. That group changes nothing.
  If an old disk that is put back brings it, hosts only log a warning. `a_forger_is_named_however_long_it_waits` and `a_forgery_that_an_old_disk_brings_raises_an_alarm` are expected to fail.
- [cuts-9](../../journal/bugs/cuts-9-made-up-loans.md), what is left of it: after a force, and again if the old voters' decisions turn up, a seam reads all of an item's loans in one turn. With thousands of loans that takes over 100 ms,
  as can the return of a unit that is out twice if the units that are out twice are in 200,000 separate runs. A tampered till can make so many of either, and raises an alarm. Its made-up sales can also delay others' hand-backs and refunds.
  `the_audit_of_a_force_itself_is_spread_over_decisions` and `one_more_unit_that_is_out_twice_is_noted_in_a_small_decision` are expected to fail.
- [bounds-3](../../journal/bugs/bounds-3-absent-member.md): while a member is away and not removed, hosts keep about 40 bytes for each group, since it may return with a forgery. They go once it is back or removed. `state_stops_growing_although_a_member_stays_away` is expected to fail.
- [labels-6](../../journal/bugs/labels-6-made-up-sale-and-refund.md), what is left of it: after a restore, a tampered till can freeze seats and released units, by making up a sale and refunding it. The audit names it, unless it also writes that sale's order, or its role need not.
  `release-frozen` frees them. `a_made_up_sale_and_its_refund_freeze_no_seat_that_is_on_sale` is expected to fail.
- [waiting-4](../../journal/bugs/waiting-4-made-up-single-sales.md), what is left of it: a tampered till can leave any number of made-up sales waiting for seats that are yet to come, since none may be dropped. They take room on disk, and a leader reads them in one turn when it begins, or when that item gets seats.
  `a_till_that_makes_up_sales_of_single_seats_gets_no_more_room` and `nor_does_one_whose_sales_are_postponed` are expected to fail.
- [late-3](../../journal/bugs/late-3-postponed-sale-after-an-election.md): if a late sale is postponed, as made-up ones can force, and its seat is added before a new leader has read that sale again, the seat is on sale until it has. A second sale raises `DoubleSpend`.
  `nor_is_it_just_after_an_election_although_other_tills_have_taken_all_the_room` is expected to fail.
- [probe-3](../../journal/bugs/probe-3-counted-sale-takes-a-seat.md): if a restore loses a counted item and it is created again with seats, a sale of it that arrives afterwards takes the seat with its unit's number. If that is sold, `DoubleSpend` names it although it has one buyer.
  Refunding the old ticket, as its own alarm says to, ends that. `a_late_sale_of_a_counted_item_that_is_created_again_with_seats_puts_no_seat_out_twice` is expected to fail.
  The reverse is open too: if lost seats are created again as counted stock, a late sale of one is not booked, and the alarm comes only once the item is oversold.
  `a_late_sale_of_a_seat_is_booked_although_its_item_is_created_again_as_counted_stock` is expected to fail.
- [bounds-4](../../journal/bugs/bounds-4-repeated-refunds.md): a refund that is repeated after its whole grant has come back leaves a small row or two for good. `refunds_that_are_repeated_leave_nothing_behind` is expected to fail.
- [twice-2](../../journal/bugs/twice-2-copy-from-the-middle-of-a-sale.md), what is left of it: with a `Storage` of your own, a backup from the middle of a sale can upload that sale, of which nobody was told, after its unit was sold again. There is an alarm.
  `a_copy_does_not_bring_back_an_unconfirmed_sale_that_an_earlier_restore_undid` and `a_copy_uploads_no_sale_that_a_power_cut_undid_before_it_was_confirmed` are expected to fail.
- [limits-14](../../journal/bugs/limits-14-sizes.md): a value over 128 KiB, or a group over 512 KiB or 1,024 edits, is refused. A key shows at most 19,456 concurrent writes and 3 MiB of their values, and [says how many it hides](../../docs/app-guide.md#which-write-wins).
  A till that was killed in the middle of a sale does not open while its disk cannot even overwrite a sector.
  `an_edit_of_a_megabyte_is_not_refused`, `every_concurrent_value_can_be_read` and `a_till_that_was_killed_in_a_sale_opens_where_nothing_can_be_overwritten` are expected to fail.
- [disk-4](../../journal/bugs/disk-4-given-up-only-in-memory.md), what is left of it: a till whose disk takes no change at all, not even the emptying of a file, uploads after a restore or lost history, but gives up its rights only in memory. Opened again offline on a mended disk, it sells them.
  Its `sync` has not succeeded, so release nothing until one has. `rights_stay_given_up_on_a_disk_that_takes_no_change_at_all` is expected to fail.
- [answers-4](../../journal/bugs/answers-4-refund-on-many-days.md), what is left of it: if tills that do not see each other upgrade one order onto about a thousand days or grants between them, it can only be refunded in parts. So can one that is near that size, after refunds of scattered places.
  `an_order_that_two_tills_have_upgraded_unseen_can_be_refunded_at_once` is expected to fail.
- [trade-1](../../journal/bugs/trade-1-lines-in-each-others-way.md), what is left of it: a basket with more than twelve parties for one item, of many sizes, can be refused as `none_now` although they would just fit, if a bounded search does not find how. That is rare unless the parties are large.
  `however_hard_it_is_to_find_how_they_fit` is expected to fail. There are two more remainders. A party can still be refused at a till that holds over 10,000 seats of one item, and only a forced seam's merge can make so large a map ([trade-2](../../journal/bugs/trade-2-held-neighbours.md)).
  And with round trips of 900 ms, a sale that waits four seconds for a brand-new item fails, as `unavailable` or `offline` ([trade-3](../../journal/bugs/trade-3-new-item-unavailable.md)).
  `a_party_is_seated_although_its_till_holds_more_seats_than_a_claim_can_name` and `a_new_item_sells_within_four_seconds_although_round_trips_take_900_ms` are expected to fail.
- [party-1](../../journal/bugs/party-1-claims-too-large.md), what is left of it: a till that holds thousands of seats of an item names them all for each party that is refused. With very many such sales at once, servers end its connections, and they settle slowly.
  `many_refused_parties_do_not_flood_a_server` is expected to fail.
- [limits-15](../../journal/bugs/limits-15-no-upgrade.md): there is no upgrade between [formats](../../docs/runbook.md#upgrading). A build refuses the data and the peers of another, so an old device's outbox never arrives. `the_data_of_the_format_before_is_taken` is expected to fail.
- [limits-16](../../journal/bugs/limits-16-one-device-delays-others.md): while a shape changes faster than a till can be sent it, which one tampered device can cause, that till gets no rights. Such a device can also delay alarms, and has held a sale up for 189 ms, so the `hostile` benchmark fails.
  Sixteen such devices can take all the cuts that a host holds, so that others' long reads fail while their rows change. `a_till_gets_rights_although_a_shape_of_its_is_flooded` and `many_devices_cannot_take_every_held_cut` are expected to fail.
- [limits-7](../../journal/bugs/limits-7-overlong-log.md), what is left of it: while two hosts of one scope are out of reach, as at a site with no uplink, no server prunes its log, or its state's copy of that. [An alarm](../../docs/incidents.md#logs-that-cannot-be-pruned) says so.
  `logs_keep_to_their_limit_although_a_site_has_no_uplink` is expected to fail.
- [limits-17](../../journal/bugs/limits-17-marks-and-lanes.md): a server's state grows for good by about 65 bytes for each start of a server, and 20 for each of a device. `a_servers_earlier_starts_are_forgotten` is expected to fail.
- [server-7](../../journal/bugs/server-7-thin-uplink.md), what is left of it: a device with an uplink of about 1 kbit/s or less may never get through, so its outbox waits for a better link.
  `a_device_gets_through_however_thin_its_uplink_is` is expected to fail.
- [thin-3](../../journal/bugs/thin-3-page-between-servers.md), what is left of it: a scope's copy starts again if its source is silent for 5 to 32 s. Gossip nearly fills a link of 64 kbit/s, so connections keep failing there, and a server may never be rebuilt. Nothing is lost.
  `a_copy_gets_through_although_its_link_keeps_failing` is expected to fail.
- [unread-2](../../journal/bugs/unread-2-lost-pull-amid-a-copy.md), what is left of it: while a server takes a copy over a thin link, a pull that is lost is repeated only when the copy ends, or after five minutes (up to 160, if earlier replies were late).
  Its log may stand still meanwhile. Nothing is lost. `a_lost_pull_is_soon_repeated_although_a_copy_keeps_arriving` is expected to fail.
- [orders-1](../../journal/bugs/orders-1-release-and-hand-back.md), what is left of it: `DoubleSpend` is also raised if an operator releases units that their till has handed back, unknown to the host that releases them, once all of that grant is back. The alarm says that it may be only that.
  Nothing was sold twice, and the stock is right. `a_release_of_units_that_their_till_has_handed_back_raises_no_alarm` is expected to fail.
- [limits-19](../../journal/bugs/limits-19-shared-tag.md), what is left of it: devices whose tokens come from different copies of the cluster's directory can share a tag, with a chance of at most 0.3% in a fleet of 18,000. A tampered one could then create keys in the other's name.
  `no_two_devices_share_a_tag_although_two_copies_of_a_directory_make_them` is expected to fail.
- [last-1](../../journal/bugs/last-1-digests-made-equal.md), what is left of it: a forger that also has a server's identity file, even one that is shut out, can make two hosts' rows differ and their digests agree, so that they never mend. The forgery is still noticed.
  `hosts_notice_that_they_differ_although_the_forger_has_a_servers_identity` is expected to fail.
- [keyed-3](../../journal/bugs/keyed-3-claim-reads-made-up-rights.md), what is left of it: a tampered device can fill rights that it has made up, and send small uses of them to every host at once. One step then rewrites three times what one group may, which has held an honest receipt up for 1.6 s.
  `no_step_rewrites_more_than_one_group_may_although_its_device_uploads_to_every_host` is expected to fail.
- [keys-2](../../journal/bugs/keys-2-answer-on-no-server-in-reach.md), what is left of it: a gateway that is rolled back, with its witness, to the middle of its last run, or to before a restore of the cluster, sells again under a key if one of the two servers with the answer is silent, and the other has lost its disk,
  has been removed, or was a host only for a while since that run began. So does any gateway that has lost the answer, if each of the two was removed or has lost it too. There is an alarm once the first answer is back. `so_does_a_gateway_that_is_rolled_back_to_the_middle_of_its_last_run` and
  `so_does_a_gateway_that_is_rolled_back_to_before_a_restore_of_the_cluster` are expected to fail.
- [keys-3](../../journal/bugs/keys-3-one-stolen-key-poses-as-a-server.md): whoever has a [removed server's](../../docs/security.md#a-removed-server) key can pose as it to a device that has not heard of the removal, and give false receipts and rights, since a device takes one server's word. A sale that the device is told is in a cut is lost, with no alarm. Destroy the key.
  With a whole token too, they can sign tickets for such a gate. If both are from before a restore, and no device was known to have used the token, other gates admit those as well, with an alarm.
  `the_key_of_one_removed_server_gives_no_receipt_to_a_device_that_has_not_heard` and `a_sale_that_a_thief_has_taken_is_delivered_once_its_till_reaches_a_member` are expected to fail.
- [trust-3](../../journal/bugs/trust-3-badges-on-a-servers-word.md), what is left of it: if a restore loses a till's enrolment, and the server that enrolled it is shut out before it calls, its outbox waits in quarantine for an operator.
  Gates also refuse its true codes if a home was silent at the shut-out, or 24,000 devices had enrolled. With no restore, they refuse those of any device beyond the 24,000 that the roll has room for. The command says so.
  `a_till_whose_enrolment_is_lost_before_the_shut_out_needs_no_operator` and `the_codes_of_a_till_whose_enrolment_is_lost_admit_however_many_devices_have_enrolled` are expected to fail.
- [ops-6](../../journal/bugs/ops-6-home-left-out.md), what is left of it: if two sites have devices of one name, and one site is out of reach and has its token from another copy of the cluster's directory, `revoke NAME` revokes the other. Give an id.
  `a_name_is_refused_while_a_home_is_out_of_reach_whatever_directory_has_made_the_tokens` is expected to fail.
