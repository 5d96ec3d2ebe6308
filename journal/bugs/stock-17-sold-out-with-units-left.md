# stock-17: "sold out" was said with nothing sold

**How it showed.** Four of a stock of three, or four seats together in rows of three, were `sold_out`. A till that believes that stops offering the item.

**Cause.** The rule asked whether *this order* could be met by the units that are not sold.

**Fix.** It says "sold out" only if no unit is left at all. Any other order that cannot be met is `none_now`, as it already was when one of the four was on another till. The till is told to offer the item again, and a pending sale is declined, so it ends.
A new reason would have told an app no more than to try a smaller order, and every app would have had to learn it.
"Sold out" also made a till forget its demand, so now a refused order for over eight units does. Otherwise one mistyped order would make it stock up on thousands.

**Cost.** An app can no longer tell from the reason alone that an order is larger than all that is unsold.

**Test.** `an_item_is_sold_out_only_when_no_smaller_order_could_be_met`, in `escrow/src/slice_tests/at_rest.rs`. The simulator's oracle now requires every unit to have been sold, with the fail point `large-order-told-sold-out`.
Three assertions that expected the false answer now expect `none_now`: two in `escrow/src/tests.rs`, and one in `a_basket_across_two_seams_has_one_outcome`.
