# native-12: `sql`, `orders` and `status` did not keep their places

**Found by** a model's test of the native device.

**How it showed.** A page showed a refund that was asked for after it, and `status` said `synced` before an earlier refund was made.

**Cause.** No call followed a query, and `status` followed no sale.

**Fix.** `status` follows all earlier calls. A later commit, refund or other change waits for a query, for up to 1.25 s, as it would for a question to a server. A sale or a scan never does, since promise 170 forbids that, so a query may still show a later one. So may a query whose tables take longer than that to build.

**Tests.** `native-12` in `test_sql_guards.py`.
