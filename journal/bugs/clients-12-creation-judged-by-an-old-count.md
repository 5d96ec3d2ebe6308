# clients-12 and ledger-4: creating a once-deleted item did nothing, and succeeded

**Found by** the test pass on clients, and the test pass that checked a record of requests against the promises.

**How it showed.** An item of 100 was deleted, and created again with 50. Creating it with 150 then succeeded, and the stock stayed 50.

**Cause.** A creation counts as the same if it has all that was ever added, and that sum included the deleted units.

**Fix.** Creating an item again starts the sum afresh. A sum that an earlier release stored may include them, so it is not believed if the difference could all be withdrawn first units. The creation then fails, as one with other stock. Seats are compared by their labels.

**Tests.** Its case in `testing/cases/test_stock.py`. `an_item_that_was_created_again_is_judged_by_what_it_has_had_since`, in `escrow`.
