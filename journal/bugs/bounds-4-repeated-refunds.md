# bounds-4: a repeated refund of a retired grant leaves a row for good (open)

**How it shows.** Sell a seat, refund it, and refund it again once its grant is retired. Each such grant leaves one row under `$unmatched/`, or two for a site's. Only a role with `refund` can cause it.

**Cause.** The fix of [lostcut-7](lostcut-7-early-refund-on-a-lost-grant.md) keeps a refund that finds no loan, since its grant may have been lost with a cut, and its sale may yet come from a till that is away.

**Why it stays.** To tell a retired grant from a lost one, a seam would have to remember the retired ones, which are far more. A grant's number does not tell, since a seam that has lost a grant gives that number out again.
A cap or a timer would drop the refund of a till that is away for long enough, which is lostcut-7 again, and that is the worse bug. We built neither.

**An attempt that failed.** A lost cut takes a seam's *last* decisions. So the seam kept one row for each holder, with the number of its latest grant that was retired, and dropped a refund of any grant up to that.
The expected failure then passed. But a seam that has lost a grant goes on from an earlier number, and can grant to that holder again, as for a claim that was on its way. Once that is retired, the lost grant passes for retired too, and its refund is dropped.
That is lostcut-7 again, and two property tests of lost grants failed as well. It also left a row for good for every honest holder, where the bug leaves one only for a repeated refund. We took it out again.

**Test.** `forced_tests::refunds_that_are_repeated_leave_nothing_behind` in `escrow` is expected to fail. `it_does_so_although_a_later_grant_to_that_holder_has_been_retired` is the case that the attempt broke.
