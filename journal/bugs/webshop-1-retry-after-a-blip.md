# webshop-1: after a blip, a retry of a 200 sold again at a sibling gateway

**Found by** the test pass on connectors.

**How it showed.** A link was down for 1 s, and one key made two sales.

**Cause.** The gateway asked for the receipts once, and took any error for the end of its 5 s.

**Fix.** One task hears for all requests, and tries again until it succeeds. That also leaves no abandoned questions to make the device `Busy`.

**Since replaced:** see [guessed identities](guessed-identities.md).

**Test.** The case `webshop-1`.
