# money-5: the warehouse missed a followed day's refunds

**Found by.** A model's test of money.

**How it showed.** With `--days sat`, Saturday's refund of Friday's order was in no table. `takings` said 2000, and the servers 500.

**Cause.** The stream gave a payment only with its order, and dropped the copy in the paying day's ledger.

**Fix.** The stream has `copies`, and so do the tables. `takings` counts a payment by its copy if it has one, as the servers do. Refusing `--days` lost, since it would have stopped warehouses that follow the guide, and left the stream wrong. Putting copies into `payments` lost, since two sites' steps would then write one row, and could deadlock.

**Test.** `money-5`, for another day's order and another site's.
