# seam-14: an idle site kept its share

**Found by** the test pass on stock.

**How it showed.** After the south's only till had ended its shift, a northern till stayed at 239 of 300, with 761 free.

**Cause.** A site reported only soon after a sale or a new forecast, and the till had restarted before it could say that its demand had ended.

**Fix.** A site also reports, with no such cause, when it has more than it wants and either its demand has fallen to a quarter or over half of its stock is refunds that the owner does not know of.

**Left.** A site's new leader looks at an item only once somebody there asks for it. So if the lead changes just before the last till hands back, the share stays until a customer or a hold elsewhere needs it.

**Tests.** Its case in `testing/cases/test_stock.py`. `a_site_whose_tills_have_gone_says_so`, in `escrow`.
