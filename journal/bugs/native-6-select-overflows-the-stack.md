# native-6: one SELECT aborted the till

**Found by** a model's test of the native device.

**How it showed.** A query of 60 KiB overflowed its thread's stack.

**Cause.** SQLite limits each expression's depth, and then flattens common table expressions into one as deep as the text is long. So a lower limit would not help.

**Fix.** A query runs on a thread of its own, with a KiB of stack for each byte of its text. A browser has no such thread, and is unchanged.

**Tests.** `native-6` in `test_sql_guards.py`.
