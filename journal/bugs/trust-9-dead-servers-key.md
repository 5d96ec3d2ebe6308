# trust-9: a dead server's key still opened the cluster after `replace`

**How it showed.** `replace` of a dead server printed one warning. Its identity file then still made a console's certificate that servers answered, and no alarm stood.

**Cause.** A removed server was shut out unasked only if it answered, and showed that members had all of its log.

**Fix.** A silent one is shut out too, once every member is repaired, if no other removed server is still heard. Each of its receipts was also on a member's disk. Otherwise the alarm `RemovedServerHeard` stands until it is shut out.

That could give up a receipt after one lost disk: see [trust-12](trust-12-shut-out-with-the-last-copy.md). `replace --no-wait` shuts nothing out.

**Tests.** `removed_servers::a_dead_server_is_shut_out_once_every_member_is_repaired` and `a_silent_server_is_heard_while_another_is_silent_until_an_operator_shuts_it_out`.
