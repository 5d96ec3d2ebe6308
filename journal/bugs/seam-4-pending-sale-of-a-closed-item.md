# seam-4: a pending sale of a closed item was confirmed

**Found by** the test pass on stock.

**How it showed.** A till came back online, heard that a show was closed, and then confirmed a pending ticket for it from its own stock.

**Cause.** Only `Till::sell` and the seam read the switch, and neither is asked when a pending sale settles from held units. Nor were they for `spend`.

**Fix.** The wallet reads the switch in its view, as a basket is opened and as a pending sale is settled. A reservation that was made before the closing can still be confirmed, since its card may have been charged.

**Left.** The settlement says `closed`, but the order's row says `not_allowed`. A device of format 33 could not read the other.

**Tests.** Its case in `testing/cases/test_stock.py`, and `a_till_that_has_heard_of_a_closing_sells_none_of_the_item_in_any_way` in `own_units.rs` of the scripted device tests.
