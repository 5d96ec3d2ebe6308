# kiosk-2: a till that had just opened paid a refund again

**Found by** the test pass over clients and connectors.

**How it showed.** Another desk had refunded the sale while the till was off. The till answered in 5 ms, before it had connected.

**Cause.** A watched order's news was asked for only if there was a server already.

**Fix.** A device that has been trying for a server for only a moment waits for it, for the usual half second at most.

**Test.** The case `kiosk-2`.
