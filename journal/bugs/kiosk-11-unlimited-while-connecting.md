# kiosk-11: a till that had just opened sold a stocked item as unlimited

**Found by** the test pass over clients and connectors.

**How it showed.** It sold five of a stock of one, with its server in reach.

**Cause.** That of [kiosk-2](kiosk-2-refund-while-connecting.md).

**Fix.** The same, with a second at most.

**Test.** The case `kiosk-11`.
