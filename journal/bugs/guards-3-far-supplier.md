# guards-3: a fail point could survive any change of timing

**How it showed.** With the scenes' seeds shifted, `far-supplier-keeps-the-job` survived 10 times in 24, which would have failed `scripts/test` for sound work.

**Cause.** Its scene had one seed.

**Fix.** It tries that seed and five more, and all must pass.

**Cost.** A few seconds of testing.

**Test.** `scripts/fail-points far-supplier-keeps-the-job`.
