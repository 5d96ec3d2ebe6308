# unseen-26: the console found no item by its title, and listed no unlimited one

**Found by** the search for known issues with no test.

**How it showed.** A search for "Weekend" did not find the item whose title was "Weekend ticket". An item with no stock limit was on no page.

**Cause.** The console searched only the keys of stock rows. A title is a value in the catalog, and an unlimited item has no stock row.

**Fix.** It also has a host search the catalog, and merges the names in order. The host sifts the rows, so titles do not cross the network. An unlimited item is marked `unlimited`, and the pages and `status` show no figures for it.

**Cost.** A new sieve, which the console uses only if every server that answers knows format 35. A page of items also walks the catalog as far as its last name. A search that fills no page walks all of that scope's catalog.

**Tests.** The cases `unseen-26`.
