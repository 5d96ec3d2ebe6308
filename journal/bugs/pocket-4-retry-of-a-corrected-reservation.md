# pocket-4: a restored till refused the retry of a reservation whose customer was corrected

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** It said `seat_taken`, although that buyer had the seat under that name.

**Cause.** The books have only the corrected customer, so the request looks like another customer's. Only `confirm` compared again, and a refused app never sends that.

**Fix.** If a reservation is refused, and a forgotten sale has its name and lines, the answer is `in_doubt` and names that sale. The till cannot know more: it may as well be another customer, after the app's counter went back. A mark of the first customer in the books would tell, but would be one more trace for erasures to find.

**Cost.** A new customer with that name and those lines hears `in_doubt` in place of the refusal, and needs another name.

**Test.** The case `pocket-4`.
