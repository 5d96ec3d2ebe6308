# coda-4: `status stock` failed during a recovery if an item had ever been deleted

**Found by** the test pass over the latest fixes of doubts, listings, gateways and the console.

**How it showed.** It said that the cluster shows nothing until it has recovered. With no deleted item on the page, it listed the stock.

**Cause.** The fix of unseen-26 asks the catalog whether a name with no stock is an unlimited item. A deleted item leaves such a name, and a recovery hides the catalog.

**Fix.** The list then leaves that name out, as it does every item that only the catalog has. A request for that one item still says that the cluster is recovering, since "unknown item" could be false.

**Cost.** None.

**Test.** The case `coda-4`.
