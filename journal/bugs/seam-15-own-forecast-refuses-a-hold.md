# seam-15: a till's own forecast refused its hold

**Found by** the test pass on stock.

**How it showed.** The only till had a forecast for a tour item. Its hold of 200 was `none_now`, with 438 free.

**Cause.** The item's seam leaves room for other tills' forecasts, but knows only one sum for each site.

**Fix.** From format 35 a hold of a dealt item always goes to its site first. If the site refuses, it says what its other tills want, and the router sends that on with the hold.
Leaving the whole site's demand out would have needed no message, but would let a hold take the neighbours' share.

**Left.** While the site's seam has no leader, the hold is judged by the site's whole demand.

**Tests.** Its case in `testing/cases/test_stock.py`.
