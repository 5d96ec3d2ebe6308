# slips-4: the gateway threw away a report after 10 s, however well it went

**How it showed.** By attacking [answers-1](answers-1-long-reads.md) in the gateway. Takings whose pages came slowly got a 503, as would each retry.

**Cause.** The gateway had its own limit on a whole request.

**Fix.** Takings and stock have none. A page that does not come fails by itself.

**Cost.** If a server is connected and silent, their 503 can take 30 s.

**Test.** `long_reads::the_gateways_reports_end_however_long_their_pages_take`, which takes about 25 s.
