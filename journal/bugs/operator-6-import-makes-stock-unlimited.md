# An import made a stocked item unlimited

**Found by** the test pass on the operator's commands.

**How it showed.** A cut-off site created 2 shirts, and an import on the other side listed them as unlimited. A till sold 5.

**Cause.** `has_ever_had_stock` took one host's word that there was no stock.

**Fix.** The listing is written only once the item's seam has agreed. Before format 35 the importer first hears all receipts. [The decision](../decisions/unlimited-or-stocked.md) has what is left open.

**Test.** `a_host_that_is_cut_off_from_a_stock_does_not_let_its_item_become_unlimited` and `of_a_stock_and_an_unlimited_listing_at_once_just_one_is_made` in `testing/system/listings.rs`.
