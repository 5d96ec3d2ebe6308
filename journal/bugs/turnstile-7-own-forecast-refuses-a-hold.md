# turnstile-7: a till cannot hold what its own forecast has brought (open)

**Found by** the test pass on tills and gates.

**How it showed.** One till, and 985 free seats. Its hold of a seat that it had by forecast was `none_now` for good.

**Cause.** Only firm units meet a hold, and a seam recalls nothing for one, not even from the till that asks.

**Fix.** None that stands. The seam was made to recall the claimant's own forecast loans if they would meet its hold of seats. A recall takes a whole loan, and the top-up came 2 s after the hold's answer. A till that went offline in between had 1 seat of 43, and made 1 sale of 20 (`third-7`). That is worse than a refused hold, so the change was undone. A fix must top the till up in the hold's own decision.

**Test.** The cases `turnstile-7` and `turnstile-7-count` are expected to fail. The case `third-7` failed with the change, and passes without it.
