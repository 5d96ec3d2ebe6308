# W12: an item that `create_item` made was oversold as unlimited

**Found by.** A model's review of the documented limits.

**How it showed.** An offline till sold any number of a stocked item on a line that said `unlimited`, although it had synced since the item was made.

**Cause.** A till knows of stock from the catalog. `create_items` and `import` wrote a listing, and `create_item` in Rust, Python, Kotlin and Swift did not.

**Fix.** `list_as_limited` has moved down to the device, and `create_item` calls it. That costs a read and a receipt. `change_stock`, `"listed":false` and a role that cannot write `catalog/` still list nothing, and items that exist gain a listing only by being created again.

**Test.** `an_offline_till_sells_no_item_of_create_item_as_unlimited` in `testing/system/listings.rs`.
