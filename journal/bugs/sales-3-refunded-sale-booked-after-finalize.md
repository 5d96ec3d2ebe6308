# sales-3: after `finalize`, a refunded seat counted as sold

**Found by** the check of the fixes to sales.

**How it showed.** At format 34 a lost till sold 14C, was released and reinstated, and the sale was refunded. After the upgrade, `finalize` and a restart, the report had `sold: 1`, and 14C was `seat_taken`.

**Cause.** The fix of seam-5. A new leader read all released rights, and booked each unit that was both released and sold. But at format 34 the refund of such a sale found nothing on the loan, and left no trace.

**Fix.** A release at format 35 writes `$bookable/` beside the right. The home's seam tells only of sales on those releases, whose refunds are kept. A new sale on an older release is booked by the word of the host that takes it.
Freezing the doubtful units was considered. It would take a rightly refunded seat off sale, by an upgrade alone.

**Left.** A sale of released units that was merged at format 34, and never refunded, stayed on sale, with `DoubleSpend` raised. No row tells it from a refunded one, so both [are now frozen](sales-that-the-books-missed.md) after all.
A rolled-back till's sale of units that it had handed back, refunded at format 34, is still booked if the same right changes again at format 35. That is by reading.

**Tests.** `one_that_was_refunded_at_format_34_is_not_booked_afterwards`, in `escrow`.
