# guards-4: the tests passed a store that said "sold out" falsely

**How it showed.** A store that told 26 such lies was `PASSED` by the lab, with exit code 0.

**Cause.** The lab's exit code leaves out missed expectations, since most depend on speed. `scripts/test` looked at nothing else.

**Fix.** `scripts/test` also requires `false_sold_out` to be 0 in each report, and every rule to be exercised in `double-faults.toml`.

**Cost.** None.

**Test.** `require_zero` in `scripts/test`. `testing/lab/tests/worlds.rs` shows that a lying store moves that figure.
