# Where the promises had exceptions, at `9136af7` and at 0.1.0

The numbers are those of [the promises](../../docs/promises.md). Sources are files and lines of `9136af7`.

## Where the documents weaken a promise of the brief

"Agreed" means that the product's description allows it, or that it lies beyond what the brief promises. The rest are the project's own exceptions.

| # | weakens | The exception | Source | Agreed |
|---|---|---|---|---|
| E1 | 9, 10 | A sale that was confirmed offline dies with its device if no server received it. | README:69, app-guide:263 | yes, PRODUCT:41 |
| E2 | 2, 9, 10 | An operator may discard a revoked device's uploads. They include honest sales from before the theft, **which got a receipt** as they went into quarantine. | README:69, security:103-107 | discarding is, PRODUCT:42. The receipt is not |
| E3 | 6, 7 | A device that is rolled back with its witness, or a dishonest one, can spend a right twice. | README:74 | yes, PRODUCT:45 |
| E4 | 6, 7 | **By default** the witness is in the device's directory, so any rolled-back snapshot is such a device. On a phone the library notices only "most" copies. | app-guide:22, sdks:37 | no |
| E5 | 6, 7 | Releasing a lost device's rights, or frozen stock, may sell a unit twice. | README:70, runbook:160,325-327 | no. PRODUCT:41-42 says "never sold again" |
| E6 | 6, 7, 21 | Forcing a seam with two voters missing may sell a unit twice, lose changes to stock, and leave refunded units off sale. | README:77, runbook:215-220 | two servers are lost |
| E7 | 6, 7 | Two voters with old disks at once can grant a unit again, and nothing can tell. So can a false vouch. | tour/seam:110, runbook:197 | no. PRODUCT:35-36 has no such limit |
| E8 | 11, 19, 62 | With one voter dead, a restart of another pauses that seam until an operator vouches. Pending sales and ends of shifts wait too. | README:76-77, runbook:182, tour/seam:108 | no, though it costs only time |
| E9 | 2, 4, 7, 15 | Restoring the cluster loses all after the backup, "receipts notwithstanding". Effects then show without causes, removed rows are back, and a seat can have two tickets, with no alarm if the till was restored too. | README:80, runbook:331-345 | all servers are lost. The effects without causes are not agreed |
| E10 | 2, 11 | With half of all servers gone, the way out is a restore. A forced root may never merge with its old voters if one of its servers loses its disk. | README:78-79 | several servers are lost |
| E11 | 2 | A receipt means two disks, which may be on one site. Servers may lose disks only one at a time, each after `repaired`. | README:76, gates:112, runbook:130,241 | yes |
| E12 | 2 | A cluster of one server gives receipts. | runbook:128,244, testing:51 | no |
| E13 | 1, 4 | Damage to a device's files destroys saved sales. After a salvage, later groups show without the lost one that they depended on. | README:72, runbook:278-282 | no |
| E14 | 1 | Damage to a write of the last half minute before a power cut drops it **in silence**. This contradicts app-guide:29 and runbook:270-271. | runbook:284 | no |
| E15 | 1 | After a power cut the witness file may have the only copy of the last few saved sales, so losing it loses them. | app-guide:23, sdks:45 | no |
| E16 | 14 | After a power cut a view may go back a few cuts. It had also shown groups before they were saved. | app-guide:262 | no |
| E17 | 9, 19 | A restored copy declines a pending sale that its lost future confirmed, and shows it so until it syncs. `abandon` does the same. | app-guide:238-242 | no |
| E18 | 19 | A lost device's pending sales stay pending until somebody abandons them. A `settled` event is lost if the process dies just then. | app-guide:241, json-lines:164 | yes: they are visibly pending |
| E19 | 4 | A scan of a code shows before its sale. So does a note on a sale that its author had not seen. | gates:58, json-lines:220, tickets:108 | yes: neither had seen the sale |
| E20 | 5 | A device may keep rows that another forged, with no alarm. A tampered till can replace its own row in three ways. | README:87-89, security:73-75,226-229 | no |
| E21 | 5, 16 | A device is shown at most 1,024 versions of a row, or 1 MiB. | tour/rows:32-33 | no |
| E22 | 10 | A group over 512 KiB or 1,024 edits, an edit of the wrong kind or outside the role, and a second write to a create-only key are refused. So is any edit on a full disk, where opening fails too. | app-guide:24,53,246-247,259 | no |
| E23 | 10 | A refund or an upgrade of an order that the device does not watch needs a server. | app-guide:122, json-lines:155 | no |
| E24 | 10, 11 | There is no upgrade between formats. An old device's outbox never arrives. | README:73, runbook:261-264 | no |
| E25 | 11, 28 | If one batch is damaged in every log after a crash, a scope's hosts may never catch up. | README:91-92, runbook:246-247 | no |
| E26 | 11, 47 | Nine simulated seeds stall, or say "none now" of free units. | README:84-85 | no |
| E27 | 17, 65 | Two tills that are out of contact both pay one refund. Two upgrades of one line both stand. | tickets:93-101 | no, though both are shown |
| E28 | 12, 88 | A gateway's retry can sell again after its disk is lost. | gateway:91-93 | no |
| E29 | 21 | Rights on a lost, restored or salvaged device are stranded. Returns wait, or units stay sold, beyond 32,768 or 65,536 runs. | README:70, runbook:161,280, security:139-141 | the first is, PRODUCT:41 |
| E30 | 6, 7, 70 | Two gates out of contact admit one ticket. A dishonest till signs tickets that it never sold. A role with `refund` can free any seat. | README:71,75, security:90-91,217-221 | the first two are, PRODUCT:43-44 |
| E31 | 23, 24 | One device can delay honest sales by half a second, hold up the cuts of all who watch its keys, and delay alarms. | README:86,90, security:218-222 | no |
| E32 | 22 | With a stock scope's region cut off, no till anywhere can end its shift. Seats of that scope sell nowhere else. | tour/stock-scopes:27 | no |
| E33 | 24, 26 | At full size 46% of the flash sale's requests were refused while a seat was being resold, and offline fill was 66%. | README:113-114 | no |
| E34 | 25 | Each scope keeps a mark for every run of every device that wrote, and each frontier grows with every start of a server. | tour/keeping:25-26, reliability:7 | no |

## Those exceptions today

This part is not frozen. *Allowed* means by the product's description. What is *impossible* or *accepted* is under [What cannot be promised](../../docs/limits.md), and each *bug* under [Known bugs](../../docs/known-issues.md), with its expected failure.

| # | is | why, or the test |
|---|---|---|
| E1 | impossible | The sale was on no other disk. |
| E2 | allowed, and accepted by `discard` | The receipt is true: the groups are on two servers, and stay there. `quarantined_groups_outlast_a_crash_and_are_accepted_once_each_in_order` |
| E3 | impossible; bug twice-2 | Nothing on the device tells of the first sale. |
| E4 | allowed | It is E3, since database and witness go back together. The default, which is our choice, makes that easy, and catches only a copy to new files: `with_the_default_witness_a_copied_directory_is_a_copy_and_a_renamed_one_is_not` |
| E5 | accepted by `--accept-selling-twice`; bug orders-1 | Without it they are never sold again. The bug is a false alarm. `a_lost_devices_units_are_released_after_a_warning_and_a_sale_that_turns_up_raises_the_alarm` |
| E6 | accepted by `--accept-selling-twice`; bug stock-20 | The leak is fixed: `a_refund_that_empties_a_loan_in_one_epoch_stands_although_the_other_has_written_the_loan` |
| E7 | impossible; accepted by `vouch` | A seam that goes on with one voter down has grants on two disks only. If both go back, all servers are as if it had granted nothing. |
| E8 | impossible with three voters, which are our choice, and costs only time | A restarted voter cannot tell its disk from an old one, and the only other with its last grant may be the dead one. |
| E9 | impossible, and accepted by `restore`; bugs limits-1, trust-3, labels-6, late-3, probe-3 and disk-4 | Every server's disk is lost. The books now mark an effect whose sale is lost: `what_is_left_is_never_an_ordinary_row_and_is_counted_and_raises_an_alarm` |
| E10 | impossible; the second part is fixed | Half cannot tell dead from cut off. `the_sides_merge_if_a_server_that_backed_the_force_loses_its_disk_and_joins_the_old_voters` |
| E11 | allowed | A receipt is promised to outlast one server. If two lose it, its device uploads it again, if it still has it. That now holds after a salvage too: `a_group_from_before_a_damaged_one_is_uploaded_again_after_a_later_lost_cut` |
| E12 | accepted by `--accept-one-disk` | One disk cannot keep the promise. `up` and the test clusters need that flag too. `no_cluster_of_one_server_is_made_until_its_operator_accepts_that_a_receipt_means_one_disk` |
| E13 | impossible; bug limits-1 | The sale was on no other disk. Raw rows do not mark what depended on it. |
| E14 | fixed | `nothing_is_saved_until_the_note_that_says_so_is_synced`, `damage_to_the_last_record_and_to_the_note_is_never_a_silent_loss` |
| E15 | fixed | The witness holds no sale now. `a_sale_changes_one_sector_of_the_witness_so_that_it_cannot_be_torn` |
| E16 | fixed | `a_sale_that_the_view_has_shown_outlasts_a_power_cut`, and the fail point `cut-shown-before-saved` |
| E17 | fixed; `abandon` is a person's word | `a_restored_copy_declines_nothing_that_a_silent_host_may_have_confirmed`. A confirmation that no server has is E1, and wins if it comes. |
| E18 | allowed | They are visibly pending, and `order` has the result. |
| E19 | allowed | Neither had seen the sale, so it is no cause. |
| E20 | fixed; bugs bounds-1 and last-1 | `a_forgery_is_noticed_however_long_after_and_at_a_host_that_only_copied_the_scope`, `a_row_that_is_rewritten_where_its_server_cannot_see_it_raises_the_alarm` |
| E21 | bug limits-14 | The bound is higher, and no longer silent. |
| E22 | bugs limits-14 and answers-4, for sizes; opening is fixed, but for limits-14 | `a_till_on_a_full_disk_shows_and_uploads_its_sales_and_keeps_its_rights`. A full disk cannot save, and a role is the operator's own rule. An edit of the wrong kind is a mistake in the call. |
| E23 | impossible | A till cannot know what to pay for an order that it does not have. One that it watches needs no server, and nor does giving back a spend. |
| E24 | bug limits-15 | |
| E25 | fixed, but for bug escrow-4 | `a_site_gets_a_lost_batch_that_edited_it`, `seams_go_on_and_sell_nothing_twice_after_every_lane_log_has_rotted` |
| E26 | fixed; bug trade-1 | [seeds-1](../../docs/../journal/bugs/seeds-1-endless-elections.md) to seeds-4, each with a scene, such as `seams_keep_their_leaders_when_all_neighbours_are_equally_slow`. A basket of many parties can still hear "none now" of free seats. |
| E27 | impossible | Neither till can know of the other, and neither may refuse. |
| E28 | partly fixed; bug keys-2 | A gateway that has missed a start now hears from every server: `a_rolled_back_gateway_keeps_a_key_although_one_server_with_its_answer_is_silent_and_the_other_forgot` and `so_does_a_gateway_that_has_lost_its_disk`. An answer that was only ever 202 is E1. A second answer is no longer silent: `a_key_with_two_answers_raises_an_alarm` |
| E29 | impossible; bug limits-6 | Such a device may have sold its rights. Returns are now kept, but may still wait. |
| E30 | impossible; accepted by `refund = true` in a role | Offline, a gate sees the same as for an honest ticket. Each raises an alarm. |
| E31 | bugs cuts-9, keyed-3, limits-16 and waiting-4 | The half second is fixed: `a_frame_of_empty_groups_is_not_decoded_on_a_thread_that_serves_other_devices` |
| E32 | allowed; impossible | The end of a shift is saved at once, and only its receipt waits: that costs time, and no answer. Seats cannot sell on both sides of a partition. |
| E33 | a missed target | Targets are not promises. It has not been measured again at that size, and on one machine it is now far worse: see [How fast](benchmarks-before-0.1.0.md#at-010). |
| E34 | bugs limits-17, bounds-3, bounds-4, limits-7 and waiting-4 | What a group carries does not grow. |

The other known bugs fall under none of these exceptions: keys-3, limits-19, ops-6, party-1, server-7, thin-3 and unread-2. The worst is keys-3, in which a removed server's key gives a false receipt, and a sale is lost.
