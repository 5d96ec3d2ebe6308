# native-12: `sql`, `orders` and `status` did not keep their places

**Found by** a model's test of the native device.

**How it showed.** A page showed a refund that was asked for after it, and `status` said `synced` before an earlier refund was made.

**Cause.** No call followed a query, and `status` followed no sale.

**Fix.** `status` follows all earlier calls. A later commit, or change to one sale, waits for a query for up to 1.25 s. That is not counted as asking a server, or a refund behind a slow query would skip its own question. A sale or a scan never waits, since promise 170 forbids that, and nor does a call that all sales follow, such as `unwatch` or a refund with edits. So a query may still show a later one of those. So may a query whose tables take longer than that to build.

**Tests.** `native-12` in `test_sql_guards.py`.
