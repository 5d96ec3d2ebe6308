# debts-2: a late sale of a counted unit that was out again left one too many on sale (partly fixed)

**Found by** the property test of debts, as what was left of [debts-1](debts-1-moved-sale-frees-its-number.md).

**How it showed.** After a restore and a release, two shirts were sold again under the numbers that an absent till had sold. Once that till was back, servers knew of four sales and still sold four more: 8 of 6.

**Cause.** Both sales stayed on one unit, which raised `DoubleSpend`. No other unit came off sale.

**Fix.** The item's seam freezes a free unit for each, as a [spare](../../crates/escrow/src/spares.rs) that no operator can release. If none is free it takes the next that is. An audit counts the doubles again whenever such a unit comes back, and frees the spares that are no longer needed.
Moving the late sale to a free unit had caused debts-1. Withdrawing one would change the stock that the operator was told, and would not be undone by a refund.

**Cost.** A row `$spares/` from format 35, which is read for each item that gains or gets back units. The report shows spares as `frozen`, so such an item ends with `none_now` and not `sold_out`. After a restore, added units become spares even while released ones could.

**Left.** A site that has lost history, and has lent the unit again from its slice, keeps no spare: `so_it_is_if_a_site_has_lent_the_unit_again_from_its_slice` is expected to fail.

**Tests.** The case `debts-2`, and `forced_tests::debts` in `escrow`, whose two expected failures now pass. One of those used to expect that the late sale moves, and now requires that it does not.
