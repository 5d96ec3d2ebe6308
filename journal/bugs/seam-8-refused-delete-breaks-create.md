# seam-8: a refused deletion broke `create_items`

**Found by** the test pass on stock.

**How it showed.** With a stock scope, repeating the creation of two items failed for good, once the deletion of one had been tried.

**Cause.** From then on that item's keeper judges its creation, and the root judges the other's. A request goes to one seam.

**Fix.** If creations fall to several seams, the library asks which of those have anything to change. It has the others check their parts, and then sends the one part that changes something.

**Left.** If two seams would each create something, such as a deleted item and a new one, the request is still refused whole. It could not be all or none.

**Tests.** Its case in `testing/cases/test_stock.py`.
