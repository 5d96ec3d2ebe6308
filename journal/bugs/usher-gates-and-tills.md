# usher: four wrong answers at gates and tills

**A reinstated till's guests were refused.** Only the answer to a check-in lifts a revocation made on site, and a gate with neighbours checked in once a minute. A new topology now prompts a check-in. Test: `dark_gates::a_gate_with_neighbours_lifts_a_revocation_as_soon_as_the_till_is_reinstated`.

**A refunded seat admitted its heir,** at a gate that had heard the transfer and the refund but lacked the sale. Transfers were settled only among lines that were present. A gate now also follows an heir's forebears by id. Without the sale it still cannot settle two rival transfers. Test: `dark_gates::a_transfer_that_crosses_a_refund_is_void_at_a_gate_whose_list_lacks_the_sale`.

**A restored till said `ended` or `lost` of a sale that stood,** since it looked only at its own disk. `confirm` and `cancel` now ask a server, and say `confirmed`. The run that found the restore says `unavailable` if it has no server, and `lost` if the server has no such sale. At first a later run did not know of the restore, and said `ended` if it had no server. A restore or a salvage now leaves a lasting mark in the device's store. A marked till says that there is no sale only after every host of its home has said so, since the sale may have reached just one of them, and otherwise says `unavailable`. Test: `reservations::a_restored_till_never_says_that_a_sale_which_stands_has_ended`.

**After a pending sale, `void` took the sale before it.** A pending sale left no counterfoil. It is now the last sale from when it is rung up, can be voided once it is confirmed, and displaces no later sale as it settles. Test: `after_sale::a_pending_sale_is_the_last_until_another_is_made_however_late_it_settles`.
