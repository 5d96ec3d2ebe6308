# promises-6: a catalog could not be imported again after a restock

**How it showed.** After `add_stock`, importing the same file failed with "already exists with other stock", so an interrupted import could not be finished.

**Cause.** A creation was compared with all that had ever been added to the item.

**Fix.** An item remembers how many units it was created with, also through a restore. A creation that matches those, or for seats the first rows of the map, does nothing. Any other is still refused.

**Cost.** One more number in each item's row, which changes the format.

**Test.** `true_answers::a_catalog_can_be_imported_again_after_a_restock`.
