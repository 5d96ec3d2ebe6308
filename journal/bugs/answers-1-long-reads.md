# answers-1: a long read was thrown away after 30 s, however well it went

**How it showed.** At rest, `stock` of a whole scope answered `unavailable` after 30 s when its pages came slowly, here through a small budget. So would every repeat.

**Cause.** JSON lines gave a whole request 30 s. And the library gave each page 30 s from when it was asked for, although it might be waiting behind the device's other reads.

**Fix.** A request that waits only for pages has no default timeout, since a page that does not come fails by itself. A page that comes gives the reads that were sent after it their whole time again. It gives none to earlier ones, so a lost read still ends.

**Cost.** With no `timeout_ms`, such a request lasts for as long as pages keep coming. Its test takes over 30 s.

**Test.** `long_reads::a_stock_report_ends_however_long_its_pages_take`, and the scripted `reads_wait_their_turn_for_as_long_as_pages_come_and_a_lost_one_still_ends`.
