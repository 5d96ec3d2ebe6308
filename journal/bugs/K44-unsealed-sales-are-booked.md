# K44: a till of format 33 makes up sales (open)

**Found by** the review of known bugs and limits.

**How it showed.** A till that speaks only format 33 uploads a sale on a right that it never had, and 2,000 cups come off sale.

**Cause.** Format 33 has no seals, and [an honest till sends the same bytes](../decisions/one-allowance.md) if its grant was in a lost cut.

**The attempt.** We had hosts quarantine every unsealed sale on a missing right, and ran that on processes. The made-up sale then took nothing. But `a_seat_that_was_sold_with_no_seal_stays_off_sale_when_its_firm_holder_gives_it_up` failed: the sale of that seat was not booked, so it could sell twice. That is worse than the bug, and the change was dropped.

**Not built.** Giving no allowance to a device that enrolled on a later link stops nobody: a tampered one enrols in format 33, and a stolen one has lost its allowance at its first sealed sale already. It ends when devices of format 33 are no longer served.

**Tests.** `sealed_rights::a_till_of_format_33_makes_up_no_sale` is expected to fail. So are three in `escrow`'s `forced_tests/lost_seats.rs`, for labels-6 and waiting-4, which had been deleted while the seam's behaviour stayed.
