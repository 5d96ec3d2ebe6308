# webshop-10: a pipelined `erase` took effect after later requests

**Found by** the test pass on connectors.

**How it showed.** The `order` behind it still had the buyer.

**Cause.** It gave up its turn while it waited for the disk.

**Fix.** It keeps its turn until it is done.

**Test.** The case `webshop-10`.
