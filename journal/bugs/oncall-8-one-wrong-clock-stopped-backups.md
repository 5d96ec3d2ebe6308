# oncall-8: one server's wrong clock stopped a timer's backups

**Found by** a model's test of the operator's tools.

**How it showed.** With one server's clock past a certificate's expiry, every backup by that certificate failed, although the other two servers would have given a whole one.

**Cause.** The backup chose its sources before it had asked any member anything, and so chose the same refusing host each time.

**Fix.** It asks every member first, and prefers those that have answered.

**Test.** The case `oncall-8`.
