# native-10: the limits on a query's time and memory did not hold

**Found by** a model's test of the native device.

**How it showed.** One `instr` kept a device from closing for over 50 s, and 70 long columns took 2 GiB.

**Cause.** Both limits rested on the progress handler, which SQLite never calls inside a function.

**Fix.** The allocator fails a query that is over its budget. A query that does not stop within a second is left behind on its thread, and the tables are deleted under it. It still uses a core, and one of the four turns, until its function ends. A browser cannot leave one behind.

**Tests.** `native-10` in `test_sql_guards.py`.
