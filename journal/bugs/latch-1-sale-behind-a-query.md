# latch-1: a sale waited for queries, by way of other requests

**Found by** a model's test of the fixes to devices. It came with [native-12](native-12-queries-lose-their-place.md).

**How it showed.** After a slow `sql` and a `commit`, a `spend` or a sale with edits took 1.25 s. So did any sale after a `void`. Behind four such pairs it took 5 s. Release 0.4.0 took under 20 ms, as promise 170 says.

**Cause.** The change waited for the query, and the sale followed the change.

**Fix.** A sale or a scan hurries each call that it waits for, and so on down the chain. A hurried call passes queries, which may then show its change.

**Tests.** `latch-1` in `test_sql_guards.py`, and `a_sale_takes_the_calls_that_it_follows_past_a_query_and_no_others`.
