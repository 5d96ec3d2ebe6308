# lostcut-4: a unit that was sold in a lost cut is sold again (open)

This is what is left of [recovery-8](recovery-8-lost-cut.md).

**How it shows.** A till sells a seat, and sees the sale in a cut. Both disks that have the grant and the sale are lost. The seat is free again, and is sold. `LostHistory` names the till, but no alarm names the seat.

The same follows if the sale's batch is damaged in every log. The seam then waits for a force, which cannot keep a grant whose causes are lost.

**Cause.** A group leaves the outbox once it is in a cut. So no server hears of the sale again.

**Why it stays.** It cannot be prevented outright. To the servers, two old disks are just a restart, and they sell before any till comes back to say otherwise.

It could be narrowed. The till's view still has its rights and what it spent of them, so as it starts over it could list those, and its server could send the word that it sends [for an outbox](lostcut-2-lost-grant.md).
That was not built. It needs a new kind of edit from devices. And a lender cannot tell a lost grant from one that was refunded in full and retired since the till's last cut, so it would take refunded units off sale.

**Test.** `lost_cuts::a_seat_that_was_sold_in_a_lost_cut_is_not_sold_again` is expected to fail.
