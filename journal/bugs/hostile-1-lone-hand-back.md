# hostile-1: a hand-back that no lender was told of

**How it showed.** Found by reading, while looking for a way round [security-3](security-3-spent-on-nothing.md)'s alarm, and then shown on real processes. A tampered till marked its units as handed back, and left out the return.
They stayed out on their loan, but counted neither as held nor as spent. So it could claim more without end, and `release` found nothing.

**The cause.** A return had to come with its hand-back, but not the other way round.

**The fix.** `check_edits` refuses a hand-back unless the edit before it is the return of just those units of that grant. Honest devices always wrote the pair. It costs one more decoding of each return.

**Test.** `stolen_tills::a_hand_back_that_no_lender_is_told_of_is_refused`.
