# outside-2: a pass for `fri-sun` admitted on no day

**Found by** the test pass on other projects' problems.

**How it showed.** The pass sold, and gates said `wrong_day`. `30 Jul 2027` was three days.

**Cause.** Any word was taken for the name of a day.

**Fix.** `catalog/src/days.rs` refuses what may be a range, a phrase or a date in any form but `2027-07-30`. Quotes make a name of it. Ranges are not expanded, since only the gates know what their days are called.

**What is left.** `Friday` for `fri`, or `weekend`, is a name like any other. The cluster has no list of days to check it against.

**Tests.** The case `outside-2`, and `days_that_may_be_a_range_a_phrase_or_a_date_must_be_quoted`.
