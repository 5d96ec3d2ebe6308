# clients-9: an empty list of seats sold a seat

**Found by** the test pass on clients.

**How it showed.** Kotlin charged 45.00 for a seat that nobody had chosen.

**Cause.** The empty list was also the default, which means any unit.

**Fix.** The default is null, and an empty list is an error. So it is for a gate's `items`. A line's empty `days` still mean the sale's day, since that is how a listing shows them.

**Tests.** The case `clients-9`, and `test_an_empty_list_means_neither_one_nor_all` in Python.
