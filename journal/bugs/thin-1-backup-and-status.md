# thin-1: a backup, the status and an enrolment gave up on answers that were arriving

**How it showed.** By attacking [foreign-2](foreign-2-gateway-gives-up-a-page.md) and [foreign-3](foreign-3-operator-on-a-thin-link.md) through a throttling proxy. At 40 kbit/s, `seamline backup` always failed on a page of 120 kB.
With 40 kB of roles, `seamline status` said at 64 kbit/s that no server could say how the cluster stands, and at 24 kbit/s no device could enrol.

**Cause.** Each had a limit for a whole answer: 20, 3 and 10 s. A backup reads a page of every scope at once, so it needed 100 kbit/s for each scope.

**Fix.** Those limits are on silence. A backup's lines count each other's bytes, and its first cut gets a few rounds however long they take. A cut that is held for a report of stock waits for the last page to arrive, unless its room is needed.
A server that times out on a request to enrol now says "try again", and not that the request is malformed.

**Cost.** A server that trickles is waited for. A backup names a silent host only once the other pages of that round have come.
The console still judges each server by its own bytes, so on a link that is kept full it may take some for dead.

**Tests.** In `long_reads::`, `a_backup_waits_for_a_page_that_is_arriving`, `the_status_waits_for_an_answer_that_is_arriving` and `a_device_waits_for_an_enrolment_that_is_arriving`. The rounds, the held cut and the refusal have none.
