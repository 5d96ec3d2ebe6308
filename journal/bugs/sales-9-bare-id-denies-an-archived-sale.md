# sales-9: a replacement till said `ended` of an archived sale

**Found by** the test pass on sales.

**How it showed.** `confirm` with no stamp told the app to reverse the charge of a sale that stands.

**Cause.** An empty order book was taken for no sale.

**Fix.** That path looks for the archive's marker too, and answers `in_doubt`.

**Test.** The case `sales-9`.
