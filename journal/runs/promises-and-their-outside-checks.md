# Promises and their outside checks

At dff46a40, 68 of 179 promises had no check on real processes. 51 of those concern data, stock, money or entry, and 46 now have a case for all or part of the promise.
Numbers up to 109 are those of [the promises](../../docs/promises.md). The others were gathered from the rest of the manual.
The older cases were matched by their names. Most new ones have never been seen to fail, since no build at hand is known to break their promises.

| # | promise | its test |
| --- | --- | --- |
| 39 | A memo is saved with its group | [the model](../../testing/cases/test_model.py): a till's takings after kills |
| 44 | Damage is no silent loss | [`one_flipped_bit_loses_no_sale_that_is_still_in_the_outbox`](../../testing/cases/test_device.py) |
| 74 | A pass admits on each of its days | [`a_pass_admits_afresh_on_each_of_its_days_until_it_is_refunded`](../../testing/cases/test_promises_of_sales.py) |
| 75 | A catalog is checked whole, and imported once | [`a_bad_catalog_or_a_dry_run_creates_nothing_and_a_second_import_adds_nothing`](../../testing/cases/test_promises_of_sales.py) |
| 76 | A site sells with no uplink | [`a_site_with_its_own_hosts_sells_with_no_uplink_after_they_restart`](../../testing/cases/test_promises_of_operators.py) |
| 93 | A token makes one device | [`a_token_makes_one_device`](../../testing/cases/test_promises_of_operators.py) |
| 94 | A device keeps to its role | [`a_device_does_only_what_its_role_allows`](../../testing/cases/test_promises_of_operators.py) |
| 96 | An expired device delivers | [`an_expired_till_delivers_its_outbox`](../../testing/cases/test_promises_of_operators.py) |
| 98 | A second spend raises an alarm | [`a_lost_tills_seat_is_released_only_with_the_flag_and_its_second_sale_raises_an_alarm`](../../testing/cases/test_promises_of_operators.py) |
| 102 | Devices bring their edits back after a restore | [the model](../../testing/cases/test_model.py) |
| 103 | A revocation holds at once | [`a_revocation_reaches_both_sides_of_a_split_that_the_operator_reaches`](../../testing/cases/test_trust.py) |
| 107 | Partial backups | [`partial_backups_spare_a_whole_one_and_restore_both_sides_sales`](../../testing/cases/test_promises_of_operators.py) |
| 112 | Going back to before `finalize` loses nothing | [`a_till_loses_nothing_when_every_server_goes_back_to_before_finalize`](../../testing/cases/test_promises_of_operators.py) |
| 113 | A backup has every received edit | [`a_backup_has_every_received_sale_or_fails`](../../testing/cases/test_promises_of_operators.py) |
| 114 | A device keeps its edits for as long as it has room | [the model](../../testing/cases/test_model.py) |
| 115 | A trial restore changes nothing | [`a_trial_restore_changes_nothing`](../../testing/cases/test_promises_of_operators.py) |
| 116 | A restore keeps revocations and erasures | [`a_restore_keeps_a_revocation_and_releases_no_seat_of_a_sale_in_quarantine`](../../testing/cases/test_promises_of_operators.py), [the model](../../testing/cases/test_model.py) |
| 117 | Nothing is released while a sale is in quarantine | [`a_restore_keeps_a_revocation_and_releases_no_seat_of_a_sale_in_quarantine`](../../testing/cases/test_promises_of_operators.py) |
| 118 | A risky command needs its flag | [`a_lost_tills_seat_is_released_only_with_the_flag_and_its_second_sale_raises_an_alarm`](../../testing/cases/test_promises_of_operators.py), [`discard_gives_up_no_scan_without_its_flag`](../../testing/cases/test_trust.py) |
| 122 | A device starts over after lost history | [`servers_that_know_their_disks_went_back_sell_no_seat_again`](../../testing/cases/test_restore.py) |
| 124 | Sealed and unsealed sales after a restore | [`a_restore_books_sealed_sales_and_unsealed_ones_only_up_to_their_roles_limit`](../../testing/cases/test_promises_of_operators.py) |
| 126 | An archive leaves pending sales and later days' tickets | [`an_archive_leaves_a_pending_sale_and_a_ticket_for_a_later_day`](../../testing/cases/test_promises_of_sales.py) |
| 127 | An archived code is `wrong_day` | [the model](../../testing/cases/test_model.py), [`roles_that_are_set_while_a_day_is_archived_let_no_old_reader_scan_for_it`](../../testing/cases/test_erasing_reach.py) |
| 130 | `erase --matching` reaches orders and archives | [the model](../../testing/cases/test_model.py), [`erasing_names_an_archive_that_was_interrupted`](../../testing/cases/test_erasing.py) |
| 132 | A listing reaches every till | [`a_new_listing_reaches_a_till_and_fills_in_its_lines_offline`](../../testing/cases/test_promises_of_sales.py) |
| 133 | Another price needs its permission | [`only_a_role_that_may_charges_another_price_or_pays_out`](../../testing/cases/test_promises_of_sales.py) |
| 135 | Deleting an item, and `on_demand` | [`an_item_is_deleted_only_once_every_unit_is_free`](../../testing/cases/test_promises_of_sales.py), [`an_item_that_is_made_on_demand_leaves_the_tills`](../../testing/cases/test_stock.py) |
| 136 | Closing hands back only what was not asked for | [`a_till_that_is_closed_online_keeps_only_what_its_app_asked_for`](../../testing/cases/test_promises_of_sales.py) |
| 138 | A failed `confirm` means no sale | [the model](../../testing/cases/test_model.py), [`a_confirm_whose_error_says_to_reverse_the_charge_leaves_no_sale`](../../testing/cases/test_box_office.py) |
| 139 | `find_orders` finds every match | [the model](../../testing/cases/test_model.py), [`a_search_ignores_case_and_accents`](../../testing/cases/test_box_office.py) |
| 143 | An upgrade takes nothing away | [`an_upgrade_that_would_take_a_ticket_or_a_day_changes_nothing`](../../testing/cases/test_promises_of_sales.py) |
| 144 | `import` refuses what has two meanings | [`a_stock_with_three_decimals_is_not_multiplied`](../../testing/cases/test_import.py), [`a_bad_catalog_or_a_dry_run_creates_nothing_and_a_second_import_adds_nothing`](../../testing/cases/test_promises_of_sales.py) |
| 145 | Two spellings are one name | [`two_spellings_of_a_seat_are_one_seat`](../../testing/cases/test_promises_of_sales.py) |
| 146 | What is left of a lost sale is marked and counted | [`a_sale_whose_upgrade_was_given_up_is_marked_and_not_paid_back_again`](../../testing/cases/test_gate_memory.py), [`the_ledger_keeps_the_payment_of_a_sale_whose_upgrade_was_given_up`](../../testing/cases/test_roll.py) |
| 150 | A code is read in any layout | [`a_code_admits_whatever_the_layout_of_the_keyboard_that_a_scanner_types_on`](../../testing/cases/test_gates.py) |
| 151 | A reprint is for the same person | [`only_one_of_a_code_and_its_reprint_gets_in`](../../testing/cases/test_promises_of_sales.py) |
| 152 | A gate with no list gives no verdict | [`a_gate_gives_no_verdict_for_a_day_that_it_never_watched`](../../testing/cases/test_promises_of_sales.py) |
| 155 | The gateway's `/readyz` is true | [`a_gateway_that_is_cut_off_sells_what_it_holds_and_hands_the_rest_back_when_it_is_stopped`](../../testing/cases/test_promises_of_sales.py) |
| 156 | A gateway sells while cut off, and hands back | [`a_gateway_that_is_cut_off_sells_what_it_holds_and_hands_the_rest_back_when_it_is_stopped`](../../testing/cases/test_promises_of_sales.py) |
| 157 | The gateway sells nothing beyond its limits | [`a_gateway_sells_nothing_for_a_body_that_is_too_large`](../../testing/cases/test_promises_of_sales.py) |
| 158 | Exports add up | [`the_exports_agree_with_the_takings_and_with_each_other`](../../testing/cases/test_promises_of_sales.py) |
| 160 | A detached read is one state | [`a_read_of_many_pages_is_one_state`](../../testing/cases/test_promises_of_sales.py) |
| 173 | Stock with no order raises an alarm | [`stock_that_is_spent_with_no_order_raises_an_alarm`](../../testing/cases/test_promises_of_operators.py) |
| 175 | Quarantine shows what a group would do | [`quarantine_shows_what_each_group_would_do`](../../testing/cases/test_promises_of_operators.py) |
| 176 | The stated sizes work, and more is refused whole | [`a_group_at_each_stated_size_is_stored_and_a_larger_one_leaves_no_trace`](../../testing/cases/test_promises_of_operators.py), [`the_gateway_refunds_and_confirms_an_order_at_the_stated_limits`](../../testing/cases/test_gateway.py) |
| 179 | Only their owner can read the files | [`only_their_owner_can_read_the_files_that_have_sales`](../../testing/cases/test_promises_of_operators.py), [`only_its_owner_can_read_any_file_of_a_server`](../../testing/cases/test_promises_of_operators.py) |

## Not reached

| # | what has no case |
| --- | --- |
| 123 | A shut-out server's key reads and changes nothing. |
| 161 | Misuse of an SDK's closure, or a call in a forked child, harms nothing. |
| 166, 167 | The festival app charges once, and works offline. It has only its own tests. |
| 172 | A server audits the books all the time, and exports its alarms. |
| 39, 75, 98 | In part: indexes, rows that gain fields, and a name for two groups |
| 93, 94 | In part: a caller with no certificate, and a tampered library |
| 113, 116, 118 | In part: a killed backup, shut-outs and roles across a restore, and the flags of commands other than `release`, `discard` and `backup` |
| 155, 156, 157 | In part: a revoked gateway, SIGHUP and Ctrl-C, and the answer 429 |
| 173, 176 | In part: the other alarms and sizes |

The other 17 were left out, since they concern size and speed, access to ports, running servers, packages, the console or alerts: 25, 26, 97, 99, 120, 121, 162, 163, 164, 165, 168, 169, 170, 171, 174, 177, 178.

## The model

[The model](../../testing/cases/model/__init__.py) takes 240 random steps for each seed, with three tills, a gate and three servers. CI runs three seeds, of about a minute each. All three fail on dff46a40.
It has one site, and its gate is never offline. Its only races are two refunds, a pending sale against another till's, and a refund against an archive.

It found `model-1`: a restored till declines a pending sale that had been confirmed and archived. The check of promise 179 found `model-2`: others can read a server's small files.
The model steers around `model-1` and `drawer-7`, and a comment names each place.
