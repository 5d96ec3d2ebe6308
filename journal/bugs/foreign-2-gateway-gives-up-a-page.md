# foreign-2: the gateway gave up on a page that was arriving

**How it showed.** At 64 kbit/s, `/v1/rows` never answered with a page of 120 kB, however often it was asked. An order, its codes and its refund had the same limit.

**Cause.** [slips-4](slips-4-gateway-long-reports.md) had left a limit of 10 s on those.

**Fix.** They have none. A page that does not come fails by itself.

**Cost.** If a server is connected and silent, their 503 can take 30 s.

**Test.** `long_reads::the_gateway_waits_for_a_page_that_is_arriving`.
