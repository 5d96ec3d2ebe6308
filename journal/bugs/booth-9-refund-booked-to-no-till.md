# booth-9: the warehouse booked a refund of another site's order to a till that does not exist

**Found by.** A model's test of the box office, gateways and the warehouse.

**How it showed.** Two tills named `desk` had each refunded another site's order. `takings` booked both refunds to a third till.

**Cause.** The payment came with its order, whose gateway cannot tell another site's namesakes apart.

**Fix.** `takings` counts [the copy](money-5-refund-of-an-unfollowed-day.md), which the paying site's gateway names. The row in `payments` keeps the bare name.

**Test.** `booth-9`.
