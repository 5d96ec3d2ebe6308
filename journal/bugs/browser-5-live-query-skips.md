# browser-5: behind a frozen tab, a live query skipped a change

**Found by** a model's test of browsers.

**How it showed.** A screen lacked the first order after the freeze.

**Cause.** The page gave up on a `next`, which the worker later answered to nobody.

**Fix.** Giving up releases the object in the worker. A live query is then made again and delivers all its rows, and a stream fails.

**Test.** The case `browser-5`.
