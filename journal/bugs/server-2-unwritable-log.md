# server-2: one log line that could not be written killed a thread, a link or the process

**How it showed.** Standard error failed for a moment. A link to a peer, or a thread that syncs, died for good, while `/healthz` said that all was well.

**Cause.** The logger reported a failed write with `eprintln!`, which panics. And several threads and tasks had no guard, so a panic ended only them.

**Fix.** The logger drops such a line. The tasks that a server cannot do without now end the process if they panic: syncs, feeds, links, accepting, handshakes and the admin port. Any panic ends `seamline device`.
A panic in one connection or request still ends only that. The console's background searches [only fail](turns-5-tasks-that-die-unseen.md), since one device's rows must not be able to stop a server.

**Cost.** None.

**Test.** `servers_whose_standard_error_is_full_serve_and_mend_their_links` in `testing/system/mute_logs.rs`. The guards have no test.
