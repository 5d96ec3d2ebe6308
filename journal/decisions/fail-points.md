# Fail points and scenes, in place of mutants and kept seeds

**The problem.** Two guards showed that the simulator could still find bugs, and neither would have survived a redesign.

- The 54 *mutants* were patches of source text. A rename broke them, each needed a build of its own, and the tests checked only that the text still matched.
- The *kept seeds* were every seed that had ever failed. Any change of timing makes a seed another run.

## Fail points

| option | what is wrong with it |
| --- | --- |
| A cargo feature that the simulator turns on | Everything is built with `--workspace`, and cargo unifies features, so it would be in the product. |
| A feature that only a script turns on | `--all-features`, or one careless dependency, turns it on too. |
| The `fail` crate | It is switched by a feature. When off it drops the bug's code before the compiler checks it, so that code would rot. |
| `cargo-mutants` | It needs a build for each mutant, and its changes are not the bugs that we fear. |
| **`--cfg fail_points`, and a macro that is otherwise `false`** | Chosen. Its build has a folder of its own, so the simulator's dependencies are compiled twice: about 10 minutes of CPU, once. |

Only the last was built. The bug is chosen for each thread, so one process checks them all. `scripts/fail-points` took 46 s and 57 s for all 71, and between 8 and 9 minutes of CPU, on a busy machine.
The simulator's traces for 200 seeds were the same before and after.

**What converting them showed.** Of the 54, 49 were caught by one of their theme's first 467 seeds. The other five were still alive when we stopped the search, after 36 minutes of CPU for all together:

- The mutant for run ids changed only the id in the witness, and not the writer's, so no seed could catch it (by reading; we ran only its translation). Moved to where the id is drawn, it falls at the second seed.
- `ack-before-sync`, `timeouts-never-stretch`, `look-back-past-horizon` and `forgery-unnoticed-in-log` each need a coincidence. They now have scenes. The old script tried 20,000 seeds, and may have caught them.

The lab's [three planted bugs](double-faults.md) are `receipt-from-one-disk`, `witness-ignored` and `repeated-add-counted`.

## What became of the kept seeds

All still passed when the list was deleted. The scenes are in the simulator's `src/scenes/`. One that has a fail point is shown to fail when its bug is back.

| seeds | the bug | its scene | its fail point |
| --- | --- | --- | --- |
| 250 and others | A starting server waited for batches that a peer had lost. | `a_starting_server_does_not_wait_for_batches_that_a_peer_has_lost` | `waits-for-lost-batches` |
| 2438 | A voter said that it had rejoined before that was synced. | `a_voter_is_repaired_only_once_what_it_has_learnt_is_on_its_disk` | `rejoined-before-sync` |
| 1242 | A server said too soon that it was repaired. | `a_wiped_server_is_not_repaired_until_it_has_what_it_acknowledged` | `repaired-without-asking`, which is cruder than the bug was |
| 1742, 7556 | Starting servers kept each other behind. | `servers_that_start_together_do_not_keep_each_other_behind` | `empty-batches-weigh` |
| 4601, 14632, 1000002423 | A far server pulled too slowly, or chased a log that was being pruned. | `a_far_server_with_small_pages_catches_up_under_load` | `pulls-never-grow`, for the first of those |
| 10 | A crash while an epoch was founded looked like a lost disk. | `a_new_seam_outlasts_a_crash_of_one_voter_and_the_loss_of_another` | `founds-before-sync` |
| 12593 | Two servers forced the root at once. | `of_two_servers_that_force_the_root_at_once_the_winners_placement_stands` | none |
| 1000000060 | A power cut took back a revocation. | `a_power_cut_does_not_take_back_an_order_that_was_agreed` | `cut-unread-at-start` |
| 1000000525 | A device announced a shape that its new role forbade. | `a_device_announces_no_shape_that_its_new_role_forbids` | `forbidden-shape-announced` |
| 200633 | A patient server that was cut off took new devices. | `a_patient_server_that_is_cut_off_takes_no_new_devices` | `doubting-server-takes-devices` |
| 35625 | A clock's leap was taken for a host's silence. | `a_clock_that_leaps_does_not_replace_a_host_that_is_restarting` | `own-pause-counts-as-silence` |
| 4000000016 | A device kept forged rows from a host that was lost. | `devices_agree_on_a_forged_group_although_the_odd_host_is_lost_at_once` | `forgery-unnoticed-in-log` |

These had a guard already:

| seeds | the bug | its guard |
| --- | --- | --- |
| 28 and others | A refused change to stock was made after all. | `a_late_copy_of_a_stock_request_that_failed_fails_too`, and now `refused-change-forgotten` |
| 10662 | A voter that had yet to begin an epoch counted as a lost disk. | `a_voter_with_no_memory_learns_from_the_others_whether_it_can_have_lost_one` |
| 10039 | More traffic came than a batch could name. | A test that went when pulls were rewritten, in `bb9590be` |
| 1000000996 | Two voters split every vote. | `two_voters_that_are_equally_patient_elect_a_leader` |
| 6000001509 | A loan was closed before its hand-back was taken. | Since `432edd4a`, `nobody_hears_sold_out_while_a_unit_that_was_handed_back_has_no_sale` |
| 7000000071 | A device waited for every paused host in turn. | `a_host_that_has_only_refused_is_tried_before_a_paused_one_is_waited_for_again` |
| 59046, 3000000002 and others | A forced seam's voter was removed, or it met its overruled decisions. | the Ousting theme's script, with four fail points |
| 4000001640, 4000000003 | An outvoted host dropped its rows too soon, or copied them twice. | the Forgery theme's scripts, and `outvoted-host-drops-rows-first` |
| 52235 | An old copy of a device brought what a restore had lost. | the Twins theme's script, with three fail points |
| 7000000000 | Several old disks at once lost an edit. | the Revival theme's script |
| 6000003721, 6000000047 | A wiped server knew none of today's members. Later, a forced root lost two sites. | `no-map-for-silent-member`, which a scene now catches, and `scenes/schisms.rs` |

The rest were dropped: the simulator's own faults, one stall that was never traced (1629), a sole forced voter with a damaged log that had to be forced again (14878), and a floor that left
a far server behind (6000001416). That last fix stays in the code with no guard of its own. Its harm was to [retiring lanes](retiring-lanes.md), which is gone.

## Wrong guesses

- That a scene which tells a bug's story meets that bug. Eight of our first eighteen pairs of a scene and a fail point passed with the bug on, or failed for some other reason. A new seam, for one,
  simply founds itself again until it has decided something. So a scene without a fail point proves little.

## What has no fail point

Rules that only the shells, or unit tests, exercise: roles, limits and budgets, a device's own edits in a detached read, pending sales that cannot be written, and a replaced leader's "no such item".
