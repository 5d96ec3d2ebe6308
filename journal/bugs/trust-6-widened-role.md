# trust-6: one more key in a shipped role ended its alarm for stock with no order

This was left of [hostile-5](hostile-5-sold-to-nobody.md).

**How it showed.** An operator copied `docs/roles.toml`, and let tills write a cloakroom's keys. A stolen till then spent stock on nothing with no alarm, and nothing had said that the alarm was gone.

**Cause.** The audit judges a wider role only if it has `sells_by_order`, and the shipped ones did not.

**Fix.** `till`, `supervisor` and `gateway` have it.

**Cost.** Whoever makes one of those into a role that spends with no orders must take the line out, or gets false alarms. The file says so.

**Test.** `off_sale::a_shipped_role_that_is_widened_still_raises_an_alarm_by_spending_on_nothing`.
