# lostcut-2: a seat that an outbox had sold on a lost grant was sold again

**How it showed.** A till was granted a seat, and sold it offline. Both disks that had the grant were rolled back. The till [started over](recovery-8-lost-cut.md) and delivered the sale, and another till then sold the same seat.

**Cause.** Seams see no spends. Only after a restore did a server tell the lender of one.

**Fix.** A server that takes a late sale, or accepts one from quarantine, and finds no right for it, sends the lender word. That is a group of its own, named by what it says: the sale may yet come on time with no word, and both copies must merge alike.
The lender puts the units on a closed loan. One that has been lent again is on both loans, so it is recalled and stays off sale. A site passes on to the item's keeper what its slice lacks, and refunds likewise.

A seam that was rolled back uses the lost grant's number again, so a closed loan's key now names the holder and the claim too.

No server can tell a lost grant from one that is made up, so a stolen till can now take stock off sale this way, as it [can by spending](security-3-spent-on-nothing.md). It raises three alarms, and `release --unordered` frees those units too.
Like a return, a word waits while its item's free units are in more than 32,768 runs. Nothing bounds how many loans a thief makes of units that are out, and each costs the seam a reading of the item's loans.

**Cost.** The format changes: a new kind of loan, and about 25 bytes more in each closed loan's key. Each return costs its seam one more lookup. A site passes on a refund that frees nothing there.
A unit can still be sold again before the outbox arrives, which raises the alarm. If the grant comes after all and the keeper has booked the sale, the unit counts as out twice.

**Tests.** The trace `lost-grant`, with the fail point `lost-grant-stays-on-sale`. In the escrow, `a_unit_of_a_lost_grant_that_was_lent_again_…`, `a_sites_lost_grant_is_booked_wherever_its_units_are`, `made_up_lost_grants_cannot_scatter_an_item_without_end` and
`a_grant_that_was_taken_for_lost_and_comes_after_all_is_one_loan`. On real processes, `units_spent_on_a_made_up_lost_grant_raise_an_alarm_and_can_be_released`.
