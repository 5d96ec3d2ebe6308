# Ending a watch took the till's catalog (handheld-1)

**Found by** the test pass on the device.

**How it showed.** An app ended its watch of `catalog/`. The offline till could not sell what it held, and took 120.00 for a pass with no code.

**Cause.** Shapes had no owners, and a listing that was not held was taken for none.

**Fix.** The catalog is a kept shape, which no `unwatch` drops, also after a restart (`device/src/view/owners.rs`). [design-8](design-8-price-skips-listing.md) has the other half.

**Test.** `no_unwatch_takes_the_catalog_from_a_till` in `testing/system/listings.rs`.
