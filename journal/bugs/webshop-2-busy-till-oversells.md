# webshop-2: a busy online till sold a stocked item as unlimited

**Found by** the test pass on connectors.

**How it showed.** Behind 500 reads, a line that wrongly said `unlimited` was confirmed.

**Cause.** The question about its stock queued behind the app's reads. After 1 s that counted as no stock, for a minute.

**Fix.** The question has a queue of its own. For an unlisted item that no server has yet called stockless, it gets the sale's whole wait, and silence is not remembered.

**What is left.** With no answer by the deadline the line sells, as it does offline (promise 10).

**Test.** The case `webshop-2`.
