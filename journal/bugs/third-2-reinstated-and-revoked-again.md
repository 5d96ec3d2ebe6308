# third-2: a till that 0.2.0 reinstated and revoked again is excused from the roll (open)

**Found by** the test pass that tried to break [the fix of handover-2](handover-2-reinstated-by-an-earlier-release.md).

**How it showed.** The recovery ends as whole, and a refund shows without that till's sale.

**Cause.** The directory has only that release's last ruling, which is the backup's too.

**Fix.** None built. Waiting for every revoked device whenever `cluster.toml` is later than such a backup would do, at the price of the flag. There was no time to try that.

**Test.** The case `third-2`, which is expected to fail.
