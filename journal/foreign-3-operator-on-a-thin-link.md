# foreign-3: an operator's command failed on a thin link (partly fixed)

**How it showed.** With 40 kB of roles and a link of 64 kbit/s, `seamline cluster show` always said that no server was serving. Every order's answer has the whole placement.

**Cause.** An answer had to come whole within 3 s.

**Fix.** Each part of it has 3 s.

**What is left.** A part is a TLS record of 16 KiB, and a command calls all servers at once, so each gets only a share of the link. With a placement that large it needs about 45 kbit/s for each server,
and a handshake must fit in 3 s too. Run it on a machine near the servers. Calling them one at a time was not tried: it would slow every rescue in which some are silent.

**Cost.** A server that trickles an answer is waited for.

**Tests.** `long_reads::an_operator_waits_for_an_answer_that_is_arriving`. `an_operator_gets_an_answer_although_its_calls_share_a_thin_link` is expected to fail.
