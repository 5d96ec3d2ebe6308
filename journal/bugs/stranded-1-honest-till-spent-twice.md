# stranded-1: a till that sold a unit once was said to have used it twice

**How it showed.** In the outside check, after a batch was damaged in every log. The till [uploaded its sale again](lostcut-4-sold-in-a-lost-cut.md), and got `Double Spend: till. It used 1 unit … twice`, for which the runbook said to revoke it.
The stock said `sold: 1`. A hand-back on a lost right met the same, and a till whose units an operator had released was also told that it had used them twice.

**Cause.** A right's row takes any use that finds no right for a second one. It must, so that a use and a retirement commute. Every reader took the row at its word.

**Fix.** The server that takes such a use knows more: that the right was not there, and that the device has started over. It notes that in a row beside the right's, in a group before the sale.
The counter, the log, the console and the stock report leave out a unit that was used once and has that note. `Lost History` instead says how many units the device has sold that nobody could check, so a made-up sale is still named.

`DoubleSpend` stays wherever a unit may have two buyers: when the lender finds it on another loan, when it is used again on the lost right, and when the right was there, as after a release. Its words now cover a release.
We did not go by the row of late uses, which is there already. It cannot tell a lost right from a released one that has been retired since, of whose sale the lender has no word.

A [salvaged device](uploads-4-salvage-and-lost-cut.md) that had forgotten its last cut was trusted in the same way, but its lender got no word, so the unit stayed on sale. It gets both now.

**Cost.** One more small group for each use of a lost right, and a row for each such right. The format gains that kind of row.
A tampered device that uses a missing right's unit once with such a note and once without is counted in `double_spends`, but the console lists it only under `Lost History`.

**Tests.** The traces `lost-grant` and `lost-sales` required the false alarm, and now forbid it; the fail point is `use-of-lost-right-is-a-double-spend`. `lost_disks::` on real processes. In the store,
`only_a_second_use_of_a_right_that_is_lost_is_a_double_spend`, `a_late_sale_of_a_released_unit_stays_a_double_spend_once_its_right_is_retired` and `a_right_that_comes_after_all_takes_over_what_a_salvaged_device_has_sold`.
