# K32: a withdrawn seat is refused as `none_now` (open)

**Found by** the review of known bugs, as what was left of [tickets-20](tickets-20-withdrawn-seat.md).

**How it shows.** A customer who names a withdrawn seat hears the same as for one that another till holds.

**Cause.** No refusal says "withdrawn". What a leader tells its routers counts such a seat among those that are out.

**The attempt.** The leader refused a withdrawn seat as it does a closed item, which needs nothing new on the wire. On real processes the till said `closed`. But it had no `offer_again` in the 30 s after the seat was put back, since only a shortage puts a till on the waitlist.
That breaks promise 58, so it was taken out.

**Not tried, for lack of time.** A reason of its own that counts as a shortage, behind format 35. Routers would have to be told which seats are withdrawn. Older devices must still be sent `none_now`, and be able to read a declined sale's row.
Every SDK would gain a case. The guide has said that `none_now` covers a withdrawn seat, so apps need an upgrade step.

**Test.** The case `K32-seat` is expected to fail. It also requires the seat to be offered again.
