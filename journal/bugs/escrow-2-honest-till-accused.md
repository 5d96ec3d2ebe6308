# escrow-2: a till that delivered a sale on a lost grant was said to be tampered with

**How it showed.** In a run of [lostcut-4](lostcut-4-sold-in-a-lost-cut.md) on real processes. The audit raised `TicketWithoutStock` against the honest till, and advised revoking it. A sale from an outbox met the same.

**Cause.** The audit looks for a spend at the home that its loan names. The loan of a lost grant does not know that, and names its own seam, which may be a stock scope.

**Fix.** For such a loan it looks at the seller's home. The spend still raises [an alarm](stranded-1-honest-till-spent-twice.md) there, so a made-up one is still named. It cost nothing.

**Test.** `lost_disks::a_till_brings_its_lost_sales_back_and_an_alarm_names_the_seat_that_was_sold_again`.
