# seam-6: a till was never told to offer its own units again

**Found by** the test pass on stock.

**How it showed.** A reservation had a till's last 4 passes, and the next customer heard `none_now`. After the cancel no `offer_again` came.

**Cause.** Only a new right or a server ended a shortage. No server hears of a reservation.

**Fix.** What is freed, and taken by no waiting basket, ends its item's shortage.

**Tests.** Its case in `testing/cases/test_stock.py`, and `units_that_a_till_lets_go_are_worth_offering_again` in `own_units.rs` of the scripted device tests.
