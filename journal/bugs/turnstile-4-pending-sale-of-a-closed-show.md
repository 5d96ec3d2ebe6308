# turnstile-4: a pending sale of a show that its till knew to be closed was confirmed

**Found by** the test pass over tills, gates and the gateway.

**How it showed.** The till held another site's item, and had just refused it as `closed`.

**Cause.** A pending sale went only by watched catalogs, and no seam is asked for held units.

**Fix.** It goes by the saved listings of its needs too. Those were fetched as it was rung up, or since.

**What is left.** Another site's unlimited line, whose saved listing nothing renews.

**Test.** The case `turnstile-4`.
