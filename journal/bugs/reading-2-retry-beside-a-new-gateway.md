# reading-2: a retry sold again at a gateway that had not heard of a new sibling

**Found by** a reading of the gateway's code.

**How it showed.** A site's only gateway lost its link for a moment. A second one started, and answered a sale with 200. The retry went to the first as its link returned, and sold again.

**Cause.** A gateway asked the servers only if its view had a sibling, and that view can be of any age.

**Fix.** A hearing that finds no sibling is a lease of 2 s, which requests renew once it is half over. Without one a gateway asks first. A new gateway that has a sibling waits out that time before it first serves.
Asking before every key was not tried again: for [K26](K26-retry-at-another-gateway.md) it took 696 sales a second down to 64.

**Cost.** A lone gateway's first new key after 2 idle seconds waits for a round of questions. If it is cut off, requests wait for up to 5 s once, and then as a sibling's do, but only once in 2 s. A second gateway's first start takes 2.2 s more. Nothing was timed.

**Since replaced:** see [guessed identities](guessed-identities.md).

**Test.** The case `reading-2`.
