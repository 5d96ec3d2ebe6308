# kiosk-1: a till that had just opened sold a pass with no code

**Found by** the test pass over clients and connectors.

**How it showed.** The pass was listed while the till was off. The sale waited for its grant, and admitted nobody.

**Cause.** The line was completed from the old catalog, before the cut that brought both the grant and the listing. Only pending sales looked again.

**Fix.** Every sale, reservation and upgrade looks again once it has its rights.

**Test.** The case `kiosk-1`.
