# ledger-1: a pending sale was declined by a state older than its till had shown

**Found by** the test pass that checked a record of requests against the promises.

**How it showed.** During an outage a site refunded a tour seat, or opened a tour item, and left a sale of it pending. When the uplink returned with a backlog, that sale was declined.

**Cause.** A claim named no cut. It overtook the site's batches, and the leader judged it without them.

**Fix.** Part of [one rule](../decisions/refusals-follow-their-causes.md). From format 35 requests carry their router's cut. Until its own cut includes that, the leader declines no pending sale, calls no item closed, and judges no withdrawal or deletion.

**Tests.** Its two cases in `testing/cases/test_stock.py`, and the test in `seam/src/refunds.rs`.
