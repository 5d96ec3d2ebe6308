# money-9: the warehouse sent every customer and note to PostgreSQL

**Found by.** A model's test of money.

**How it showed.** With a log of statements, a name and a note stayed in that log after `erase`.

**Cause.** Whole sales were a procedure's parameter.

**Fix.** Only the fields on a list are sent, so one that the stream gains later stays out too.

**Test.** `money-9`.
