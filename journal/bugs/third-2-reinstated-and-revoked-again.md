# third-2: a till that 0.2.0 reinstated and revoked again was excused from the roll

**Found by** the test pass that tried to break [the fix of handover-2](handover-2-reinstated-by-an-earlier-release.md).

**How it showed.** The recovery ends as whole, and a refund shows without that till's sale.

**Cause.** The directory has only that release's last ruling, which is the backup's too.

**Fix.** A backup from before old commands were [no longer served](../decisions/no-live-old-programs.md) excuses no revoked till, and its recovery needs the flag.

**Test.** The case `third-2`, and `raising-6`.
