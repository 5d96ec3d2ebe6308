# turnstile-7: a till could not hold a seat that its own forecast had brought (partly fixed)

**Found by** the test pass on tills and gates.

**How it showed.** One till, and 985 free seats. Its hold of a seat that it had by forecast was `none_now` for good.

**Cause.** Only firm units meet a hold, and a seam recalled nothing for one, not even from the till that asked.

**Fix.** The seam recalls the claimant's own forecast loans if they would meet its hold of seats. Other tills still give up nothing.

**Cost.** The till hands back that whole loan, and is topped up again.

**Left.** Counted units, which a recall does not choose by holder, and which may be lent by a site while the root judges the hold. No fix was tried. The case `turnstile-7-count` is expected to fail.

**Test.** The case `turnstile-7`.
