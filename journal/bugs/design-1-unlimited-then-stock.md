# An unlimited item that was given stock was oversold

**Found by** the design review.

**How it showed.** `set_item` with `unlimited`, then `create_items` with 2 units. A till confirmed 5 sales.

**Cause.** Only the device that listed an item checked for the other kind. The seam created stock under any name.

**Fix.** The seam decides a name's kind, with `StockChange::MakeUnlimited`, and refuses the other kind for good. A till that can tell that an item has stock sells it only from rights. [The decision](../decisions/unlimited-or-stocked.md) has what is left open.

**Test.** `a_name_that_was_ever_unlimited_gets_no_stock` and `stock_outranks_a_line_or_a_listing_that_says_unlimited` in `testing/system/listings.rs`.
