# seam-5: a released seat stayed on sale after servers had its sale

**Found by** the test pass on stock.

**How it showed.** A lost till had sold 14C offline, and was released. It was found, and its sale was merged. The report said `sold: 0`, and a second customer bought 14C. When that one was refunded, a third did.

**Cause.** A release frees the unit. A later spend only marked the right's row, and no seam sees spends. Word went to the lender only for a right that was lost.

**Fix.** Such a sale is booked by [the rule for late sales](../decisions/late-sales.md), on a loan of its own. The host that takes or accepts it sends the word. The seam of the holder's home sends it too, once the right shows a unit both sold and given back, which covers a release and a sale at hosts that had not heard from each other.
The same holds for a rolled-back till that sells what it had handed back, while its right is still there. If the seat has been sold again, `DoubleSpend` now names it. It needs format 35.

**Still open.** A right that was handed back whole is retired. A till that is then rolled back, witness and all, sells on a right that no server has, and shows no seal, since it does not know of the rollback. That raises the alarm, and is not booked.
Booking it on the till's word would let any stolen till name seats that it was never granted, which [seals](../decisions/sealed-rights.md) were made to stop. It needs a way for a host to ask a till for a seal, which was not built.

**Tests.** `released_units_come_off_sale_when_their_sale_arrives_and_go_back_with_its_refund` on processes, and `forced_tests/releases.rs` in `escrow`.
`the_lender_hears_of_a_sale_on_a_right_that_was_handed_back_whole_and_is_retired`, in `store`, is expected to fail.
