# thief-2: a till could sell a seat twice with no alarm

**How it showed.** On processes. An honest till sold seat 1A. Another, with the shipped role, said that it was salvaged, and handed that unit back on a grant that it had made up. It then wrote an order and a ticket for 1A on that grant. There were two valid tickets, and no alarm.
One sale on trust also excused any number of tickets, with an alarm that told of one unit. And a hand-back on trust ended the `DoubleSpend` for an earlier use of that unit.

**Cause.** The audit passes over units that a right's row shows as used twice, since they have an alarm already. [Uses on trust](limits-18-honest-till-used-twice.md) look the same in that row, but have none unless they are sales. The row of uses on trust also knew nothing of other uses.

**Fix.** The audit reads what was taken on trust. It excuses a ticket only for units that have raised `DoubleSpend` or were *sold* on trust, and a second ticket only for the former. A unit with two uses is no longer on trust, whichever way each was taken.

**Cost.** The audit reads one more row for each right that shows a second use.

**Tests.** In `made_up_rights`: `a_hand_back_on_trust_stands_behind_no_ticket` and `a_sale_on_trust_stands_behind_only_one_ticket`. In the store, `no_use_on_trust_hides_another_of_the_same_unit`.
