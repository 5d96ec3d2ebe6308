# runbook-10: `accept` stopped at a gap

**Found by** the test pass on the runbook.

**How it showed.** After `--go-back`, a run had groups 1 and 12 in quarantine. `accept` merged only the first.

**Cause.** The listing took it that a run's quarantined groups have no gaps.

**Fix.** It lists each stretch of a run, up to four at a time. The counts of `quarantine` and `discard` come from the same listing.

**Tests.** The case `runbook-10`.
