# stress-1: two rows made servers abort at each request for takings

**Found by** the test pass on bad input.

**How it showed.** Two archived totals had counts that added up past 2^64. Each server that was asked for that day's takings aborted, also after a restart.

**Cause.** The counts were added with overflow checks, on a thread whose panic ends the process.

**Fix.** Takings and the console's turnover saturate, as money does. And a summary's panic now fails only that read, and drops what was kept for it.

**Test.** `archived_totals_whose_counts_overflow_end_no_server_and_no_device`, and `a_summary_that_panics_gives_no_answer_and_spoils_no_later_one`.
