# reading-5: after a restart, a pending sale was declined ahead of a refund

**Found by** a reading, when [refusals were made to follow their causes](../decisions/refusals-follow-their-causes.md).

**How it showed.** A refund waited at a site's seam, which had lost its majority. The desk's server restarted after a checkpoint. A pending sale of the refunded seat was then declined as `none_now`.

**Cause.** A router learned of unfinished refunds only from the cuts that brought them.

**Fix.** It also reads those that a scope has when the server starts, or comes to host that scope.

**Cost.** Two scans of each scope at a start. A refund that its seam has postponed holds up declines of its item again after each restart.

**Test.** The case `reading-5`.
