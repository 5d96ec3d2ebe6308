# Ending a watch took the till's catalog (boxoffice-5)

**Found by** the test pass on the box office.

**How it showed.** An app ended its watch of `catalog/`. The till then sold a closed item at any price, and a pass as merchandise.

**Cause.** Shapes had no owners, and a listing that was not held was taken for none.

**Fix.** The catalog is a kept shape, which no `unwatch` drops, also after a restart (`device/src/view/owners.rs`). [design-8](design-8-price-skips-listing.md) has the other half.

**Test.** `no_unwatch_takes_the_catalog_from_a_till` in `testing/system/listings.rs`.
