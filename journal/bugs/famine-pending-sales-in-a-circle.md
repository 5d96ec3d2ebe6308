# A till's pending sales waited for each other in a famine

**Found by** the simulator, seeds 920903579 and 920903913.

**How it showed.** Sales were still pending after three minutes in which every machine was starved.

**Causes.** There were two.

1. A late grant met part of a pending sale's line, and that basket kept the units for a turn of up to 80 s. Neither the seam nor the till takes `none_now` as final while the till has such units. When the turn ended they passed to the next basket, and never went back.
2. A till discounts a refusal that its own units may explain, by taking it for `unavailable`. But a slow `unavailable` means that a server has timed out, so the same claim was sent again until its turn ended. No refusal of a claim that is older than a hand-back is ever final.

**Attempts.** Other changes had moved both seeds' timing, so that they passed with no fix. These runs are therefore on `b1dbcd76`, where both fail.

| change | 920903579 | 920903913 |
| --- | --- | --- |
| Routers send refusals newest first, and count no hopeless claim against smaller ones. This was tried earlier. | fails | fails |
| A basket that is put off with part of a line ends its turn, unless that may be a timeout. | passes | fails |
| The same, also on a timeout. Slow grants might then never add up. | passes | passes |
| (a) A pending sale takes units that are owed back only if they meet its whole line. | passes | passes |
| (a), switched on only at 60 or 90 s | fails | fails |
| (b) A discounted refusal ends the turn, however slow it was. | fails | passes |
| (a) and (b), with (a) from the start, 60 s or 90 s | passes | passes |

We took (a) for the whole fix. Switching it on late, to rule out a mere change of timing, showed the second cause.

**Fix.** Both (a) and (b). Neither has to tell a seam's `unavailable` from a timeout. A party keeps only the seats that were granted during its turn. A sale that insists still waits out its turn.

**Cost.** A late grant that meets part of a line goes back, and may be granted again. That takes a hand-back and one more turn.

**Tests.** `odd_units.rs`, in the device's scripted tests. It replaces the expected failure that ran the two seeds.
`sales_are_settled_although_the_seam_puts_them_off_until_the_unit_is_back` and `parties_do_not_pass_a_late_seat_round` failed before (a), and `a_slow_refusal_that_a_refund_explains_is_followed_by_a_new_claim` fails without (b). The other three passed before too.
