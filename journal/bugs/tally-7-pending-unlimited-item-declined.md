# tally-7: a pending sale of another site's unlimited item was declined as `unknown_item`

**Found by** the check of clients' records.

**How it showed.** An offline till left the sale pending, and the seam then said that it had no such item.

**Cause.** With no listing the line is saved as limited, and the seam's refusal was final.

**Fix.** That refusal is not final while the listing is on its way. If the listing says unlimited, the till drops the need from the saved basket, and claims the rest again.

**Test.** The case `tally-7`.
