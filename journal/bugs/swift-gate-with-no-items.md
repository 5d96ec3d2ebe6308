# Swift's gate admitted to all if its `items` were empty

**Found by** a review of the known issues, which listed it with no test.

**How it showed.** By reading: an app whose list of items came out empty opened its gate to every ticket.

**Cause.** Python and Kotlin each refused an empty list themselves. Swift has no layer of its own, and the binding took an empty list for none.

**Fix.** The binding takes an optional list, and refuses an empty one. The two copies of that check are gone.

**Cost.** A Swift app that passed `items: []` must leave that out.

**Test.** Python's `test_an_empty_list_means_neither_one_nor_all`, which now reaches the binding. Swift itself was not run.
