# screen-12: a quarantine counted a correction as taken and paid out, and showed no tip

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** On a revoked till's page, and in `cluster quarantine`.

**Cause.** Both read a correction's halves as two payments, and printed no payment's tip.

**Fix.** A correction is a kind of deed, told as what was rung up and what is meant now. Its halves count as their sum, so a forged one whose halves differ still shows, with a warning. The page, `quarantine` and `discard` give the tips.

**Test.** `a_quarantine_shows_a_tip_and_counts_a_correction_as_no_money`, in `testing/browser/figures.rs`, and the case `screen-12`.
