# Sharing a discount

**The problem.** A discount is a line with a negative price, and a refund paid each line's own price. Two shirts of 25.00 with a discount of 25.00 took 25.00, and refunding the shirts paid 50.00. `overpaid` counted only places that were ended twice, so no alarm told. A trial of the product as a user found it.

| option | why not |
| --- | --- |
| Refuse a refund that takes the balance below zero | Two offline tills each see enough balance for one shirt. And a deposit that is paid out is a negative balance. |
| Pay the price, up to what is left | The same two tills overpay, and the amount depends on the order of the refunds. |
| Refuse partial refunds of a discounted order | That refuses an edit with no stock limit. |
| Credit an upgrade with the share, and charge the new line in full | Swapping a shirt's size would cost its discount. Upgrades that are stored charged the difference of the prices, so their refunds would overpay. |
| Carry the discount down the chain of upgrades, line by line | It needs each order's lineage, and a downgrade loses some of the discount for good. |

**The choice.** A discount belongs to *places*, which upgrades and transfers already keep. The places of the lines that have the total's sign share the total by price, and odd pennies go to a line's first places. A place is worth its line's price less its discount, and never less than nothing. Every payment is a difference of worths, so any run of them adds up to zero. The rule is `shares` in `books/shares.rs`, and lines with discounts of their own would change only that.

An upgrade to a negative price is refused, since it would be a second discount that nothing shares.

**Earlier releases** pay prices. A new `end/` row says what it is in a trailing field. The places that an unmarked refund ended leave the basket, and the rest share what is left. If an earlier release has paid back more than was taken, `overpaid` has that, and the console reads the ledger of each sale that has an unmarked ending.

**Costs.** Nothing tells a deposit from a discount, so a returned cup in a basket of beer lowers the beer's refund. An earlier release that refunds a place after this one has refunded another still pays its price. That raises the alarm only once the balance is below zero.

**Orders that paid out** had a gap. The ledger allowed the customer the whole payout for good, so once the deposit was taken back, an earlier release's payment hid below it. The allowance now shrinks by what was taken back.
An earlier release can also take a negative line back at its full price. Only the order shows that this is too much, so the console reads it for those few sales. We weighed letting an upgraded place leave the basket, as a refunded one does. In a discounted order, this release would then have overpaid by itself.

**A wrong guess.** The ledger took a partial credit divided by its places for the credit of each. With odd pennies that showed a penny as overpaid, so it now adds the credits up.

**Tests.** The cases `discount-1` to `discount-3`, and the properties in `shares.rs`.

## The arithmetic

An order's `discount` shrinks each price in proportion, rounded down. Each line in turn then gets a penny a unit back, if that many are left. Any that remain go to the first units of the last line that got none, which is [sold as two lines](exact-money-at-old-tills.md).

With a negative line, each other line in turn costs its share of the total that is left, rounded down. A line's tax is rounded once, half a penny up. Its places share both, and the first get the odd pennies.

If three cups are brought back at −2 each beside a water of 3, the sale takes −3, and refunds of its lines pay −3 and 0. Only a negative line's share stays with a place through an upgrade, so that upgrade costs the difference of the prices.
