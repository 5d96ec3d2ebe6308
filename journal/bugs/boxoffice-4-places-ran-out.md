# A seat after a huge free line had no code

**Found by** the test pass on the box office.

**How it showed.** The sale was charged, and the audit accused its till.

**Cause.** A count had no bound, and the numbering of places saturated.

**Fix.** A basket or an upgrade of more than 10¹⁵ units is a bad request.

**Test.** `scripts/test-cases boxoffice-4`.
