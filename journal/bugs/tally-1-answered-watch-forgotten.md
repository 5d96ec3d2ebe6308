# tally-1: an answered `watch` was forgotten after a kill

**Found by** the check of clients' records.

**How it showed.** Reads were `not_held` once a wider shape was unwatched.

**Cause.** A watch with no events waited only until its rows were held.

**Fix.** It also waits until the shape is saved.

**Test.** The case `tally-1`.
