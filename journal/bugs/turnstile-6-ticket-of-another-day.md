# turnstile-6: a Friday ticket became another day's, at Friday's price

**Found by** the test pass over tills, gates and the gateway.

**How it showed.** A till rang a ticket up by its listing, and waited for its grant or left it pending. The listing had meanwhile got a new price and days, and the sale took just the days.

**Cause.** The fixes of drawer-6 and kiosk-1 took a line with no days for one that had no listing.

**Fix.** The till notes whether a listing gave each line a price, `admits` or `days`. Only the other lines are completed later, and an upgrade's likewise. A pending sale of an earlier release does not say, and is completed only if it has no `admits`.

**Cost.** A memo for each pending sale, until `forget_day`. A first try put that in the sale's row, whose type is frozen.

**Tests.** The two cases of `turnstile-6`.
