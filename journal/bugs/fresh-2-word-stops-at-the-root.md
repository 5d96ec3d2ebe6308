# fresh-2: a sold seat of an item that was lost with a cut went on sale again, with no alarm

**How it showed.** Found by reading the fix of [twice-1](twice-1-seat-added-again.md), and shown by a test. A cut lost a stock scope's item. The word of a sale came, and the stock scope passed it to the root, since it had no such item.
The operator created the item again before the root took that word. The sold seat was free.

**Cause.** The root only lists such an item, so it took it to be still lost, and made a note that nobody would read before more seats were added. After a restore it sent the word back to the keeper, but not after a lost cut.
The same happened at any time to a sale that the root had lent, if the new item went to a stock scope.

**Fix.** The root passes the word to the item's keeper, which books it. Refunds of the root's own lost grants follow it there.

**Cost.** None.

**Test.** `nor_if_its_whole_item_was_lost_with_a_cut_and_a_stock_scope_keeps_the_new_one`, in `escrow`.
