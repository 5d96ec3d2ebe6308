# seeds-2: detached reads failed although every host answered

**How it showed.** At a far server, 9 of 10 reads of a busy scope failed with "no host answered".

**Cause.** An answer waits until this server's cut includes the host's. But the next host was asked every 500 ms, and its later answer replaced the first, so the cut that was needed kept moving away.

**Fix.** The first answer is kept beside the latest. While there is one, the read waits for up to 25 s.

**Cost.** A second page for each waiting read.

**Test.** `a_detached_read_of_a_busy_scope_is_answered_at_a_far_server` in `testing/sim/src/scenes/standstills.rs`, with the fail point `later-answer-replaces-first`.
