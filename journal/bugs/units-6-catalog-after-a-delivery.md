# units-6: with a stock scope, a catalog that had kept up with a delivery was refused

**Found by.** A model's test of stock.

**How it showed.** An item of 10 had gained 5, and a file that said 15 was refused.

**Cause.** The root judged the repeated creation by its listing, which shows no addition.

**Fix.** A creation that is larger than the listing goes on to the keeper.

**Test.** `scripts/test-cases units-6`.
