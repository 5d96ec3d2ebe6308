# units-4: a gateway never offered some refused seats again

**Found by.** A model's test of units.

**How it showed.** After a rush with refunds, 72 to 97 free seats stayed in `/v1/shortages` until the connection ended.

**Cause.** A gateway tells of each shortage once, in a request for a lease. A server dropped those whenever it gave no lease, as just after a refund, or the request counted no customer.

**Fix.** A request's shortages go on the waitlist with every lease. Every other answer comes from `LeaseAsk::decline`, which offers them again at once. At worst, one more customer is refused.

**Test.** `units-4`.
