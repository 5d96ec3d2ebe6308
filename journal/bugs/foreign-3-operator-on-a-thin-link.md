# foreign-3: an operator's command failed on a thin link

**How it showed.** With 40 kB of roles and a link of 64 kbit/s, `seamline cluster show` always said that no server was serving. Every order's answer has the whole placement.

**Cause.** An answer had to come whole within 3 s. A first fix gave each part of it 3 s. But a part was a TLS record of 16 KiB, and a command calls all servers at once, so it still needed 45 kbit/s for each.
A large order also had to arrive within those 3 s, and a server hung up 30 s after it had written an answer, which might still be on its way.

**Fix.** Bytes are [noted beneath TLS](../../crates/link/src/activity.rs). A call fails only if nothing arrives for *any* of the command's calls, handshakes included. That silence may last 3 s, and up to 12 s once all servers have seemed silent.
A sender cannot see its bytes arrive, so both ends also allow a large message the time that it takes at 2 kbit/s. A command asks three times before it gives up, however long an answer takes.
And a rescue settles for a server that is behind only in a try that *began* after its 5 s, or on a thin link the quickest answer would always have won.

**Cost.** A server that trickles an answer is waited for. So is one that goes silent just as it is sent a large order: 40 kB get 160 s. A server keeps a vanished operator's connection for longer, by 4 ms for each byte of its last answer.
All servers still answer at once, so a first answer is slow if there are many.

**Tests.** In `long_reads::`, `an_operator_waits_for_an_answer_that_is_arriving`, `an_operator_gets_an_answer_although_its_calls_share_a_thin_link` and `an_operator_waits_for_a_large_order_to_arrive`.
The doubling, the three asks, the server's longer wait and the rescue's rule have no test of their own.
