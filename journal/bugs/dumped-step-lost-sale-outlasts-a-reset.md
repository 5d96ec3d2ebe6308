# dumped-step: after a dump, a lost sale could outlast a reset

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs. It was a lead, from reading.

**How it showed.** Rows that had the ids of the database's next transactions, as a dump can bring, were taken for rows that the reset had written.

**Cause.** `orders.step` was a transaction's id.

**Fix.** It is a random number.

**Test.** `dumped-step` in `test_warehouse_losses.py`.
