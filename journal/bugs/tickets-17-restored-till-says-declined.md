# tickets-17: a restored till said that a confirmed sale was declined

**How it showed.** A till was copied while a sale was pending, confirmed that sale, and was restored from the copy. A retry got `NameDeclined`, "choose another id", so the customer would have paid twice.

**Cause.** The fix of [promises-3](promises-3-retry-told-of-no-sale.md) took a sale that is no longer pending and has no payment in its memo for declined. A restored till drops a pending sale that it finds settled, and writes no memo.

**Fix.** A decline leaves a memo of its own, unless the sale was abandoned, which a confirmation can still overrule. With neither memo, the till reads the order.

**Cost.** One more memo for each declined sale. The retry of an abandoned sale, or of one that a lost disk settled, fails with `Offline` if the order is not watched and no server can be reached.

**Test.** `retries::a_restored_till_calls_no_sale_declined_that_its_lost_future_confirmed`.
