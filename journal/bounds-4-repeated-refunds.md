# bounds-4: a repeated refund of a retired grant leaves a row for good (open)

**How it shows.** Sell a seat, refund it, and refund it again once its grant is retired. Each such grant leaves one row under `$unmatched/`, or two for a site's. Only a role with `refund` can cause it.

**Cause.** The fix of [lostcut-7](lostcut-7-early-refund-on-a-lost-grant.md) keeps a refund that finds no loan, since its grant may have been lost with a cut, and its sale may yet come from a till that is away.

**Why it stays.** To tell a retired grant from a lost one, a seam would have to remember the retired ones, which are far more. A grant's number does not tell, since a seam that has lost a grant gives that number out again.
A cap or a timer would drop the refund of a till that is away for long enough, which is lostcut-7 again, and that is the worse bug. We built neither.

**Test.** `forced_tests::refunds_that_are_repeated_leave_nothing_behind` in `escrow` is expected to fail.
