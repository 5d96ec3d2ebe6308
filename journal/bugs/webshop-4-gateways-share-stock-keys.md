# webshop-4: two sites' gateways of one name shared their keys for stock

**Found by** the test pass on connectors.

**How it showed.** `web` at north and `web` at south each added 100 to a tour item under the key `delivery-1`. Both got 200, and the stock rose by 100.

**Cause.** The key that a gateway gave the seam had its name, and not its site.

**Fix.** From format 35 it has the site too. A row that is written with the first try says so. A change that was first tried earlier has none, and keeps its old key, so its retry is not made twice.

**Left.** Until the cluster is finalized, the keys are shared as before.

**Test.** `test_the_gateways_of_two_sites_share_no_key`, on processes.
