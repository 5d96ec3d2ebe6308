# pager-8: `archive` took tickets for days to come, if the operator's clock was ahead

**Found by.** A model's test of the operator's tools.

**How it showed.** Tomorrow's ticket was archived with its presale day. Its gate refused it, and it could not be refunded.

**Cause.** Only the command's own clock said which days were past.

**Fix.** A day must also be past by the median of the members' clocks, which each now gives with its health. Servers of 0.4.0 give none, so until one is upgraded the command's clock still decides.

**Test.** `scripts/test-cases pager-8`.
