# security-7: a till kept the audit from ever ending

**How it showed.** A till forged a ticket, and went on writing small orders under rising names, within its budget. The console showed its last clean result for as long as that lasted.

**The cause.** A pass read the latest rows until it found no more, and reported only at its end.

**The fix.**

- After 16 steps a walk has its host hold the cut that it has reached, and reads the rest from that (`console/src/walker.rs`, `server/src/held_cuts.rs`). The search for second scans and the ledger's tally walk the same way.
- The audit's alarms show as they are found.
- While the first audit runs, or a later one whose predecessor is half a minute old, the scopes count as being searched. `seamline status` then says "not known yet" or "so far".

**Not chosen.** A quota of rows would slow honest backlogs, at a number that is a guess. Skipping rows by their stamps needs no held cut, but a device that rewrites a row would hide it from every pass.

**What is left.** A pass takes time in proportion to the books, so filling them still delays an alarm. One sale's rows, and a ticket's scans, are read from the latest cut without pauses. Only a console on a slow link could be outrun there.

**The cost.** A server holds at most 8 cuts, each until its walk ends or has been idle for 15 s. Each may keep what the store had in memory, some 100 MiB under heavy writes, and stops RocksDB from dropping what has changed since. That was not measured.

**Tests.** `stolen_tills::a_till_that_writes_faster_than_the_audit_reads_does_not_keep_it_from_ending` and `an_audit_that_has_not_ended_shows_what_it_has_found_and_never_a_count_of_none`.
