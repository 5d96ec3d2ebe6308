# drawer-2: a restarted gateway did not serve while the root's seam was down

**Found by** the check of the fixes of tills and stock.

**How it showed.** Its site was well. After SIGTERM and a start it was not ready in 40 s.

**Cause.** SIGTERM ends the shift, and since the fix of seam-3 the next run goes on with that. It needs every lender's seam, and the gateway's start waited for it in `sync`.

**Fix.** The start calls `Device::catch_up`, which is `sync` without that wait. The old claims are still cancelled, in the background.

**Test.** The case `drawer-2`.
