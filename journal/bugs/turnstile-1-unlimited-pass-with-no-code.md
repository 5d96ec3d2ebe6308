# turnstile-1: an unlimited pass was paid for, and had no code

**Found by** the test pass over tills, gates and the gateway.

**How it showed.** The pass was listed while its till was off. A line that said `unlimited` was confirmed as admitting nobody, just after an open or as a pending sale was settled.

**Cause.** Only lines with a stock limit were completed late. And a line that had asked a server about its stock did not read the catalog that came with the answer.

**Fix.** Every line that was rung up with no listing is completed, unless it pays out. The listing is read again after that question, so a new price or a closing counts too.

**Tests.** The two cases of `turnstile-1`.
