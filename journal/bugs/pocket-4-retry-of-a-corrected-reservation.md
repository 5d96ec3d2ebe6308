# pocket-4: a restored till refuses the retry of a reservation whose customer was corrected (open)

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** It says `seat_taken`, although that buyer has the seat under that name. Nothing sells twice.

**Cause.** The books have only the corrected customer, so the request looks like another customer's. Before the fix of kiosk-10, a till that watched its orders called every such request a retry.

**What is left.** Nothing was tried. The books would have to keep a mark of the reservation's customer.

**Test.** The case `pocket-4`, which is expected to fail.
