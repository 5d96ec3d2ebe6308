# badge-4: a till expired while it got receipts from its far host

**Found by** a model's test of roles and certificates.

**How it showed.** After an outage that outlasted `certificate-life`, a till that had had a receipt every few seconds was `expired`.

**Cause.** Only sessions that get cuts were renewed.

**Fix.** Parked sessions are renewed too. The new date is submitted until the home's seam is back to take it. A gateway never parks, and so can still expire in such an outage.

**Tests.** The case `badge-4`.
