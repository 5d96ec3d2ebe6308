# Secondary indexes

**The problem.** A till must find orders by customer with no network. The view changes in five ways: a commit, a cut, an own group leaving the
overlay, a switch to staged rows, and a dropped shape. A switch replaces any number of rows in constant time, and an index must not spoil that.

**Options.** Only the last was built; the others were reasoned about.

- *Index rows on disk, written with each change.* Nothing to build at start. But they would need the same layers and overlay as the rows, app code
  would run in the path of every cut, and the stored keys would be wrong whenever a new release changed the function.
- *Scan at each lookup.* Always right, and linear every time.
- *An in-memory map fed by a live query.* Queries already hear of all five changes, and are tested against a model.

**The choice** is the last. No line of the commit or cut path changed, so a device with no index pays nothing. With one, a change notes a stale key, as for any live
query, and the function runs at the next lookup, at most 256 rows for each turn of the lock.

**The price.** The first lookup of each run reads the whole shape, as does the first after some 50,000 changed keys. During that the rows are all in memory, and afterwards the keys are.
That suits a stall's or a site's day, not a tour's history. Lookups are `async`, so a transaction cannot make one: look up first, and read the rows again inside it.

**Measured** once, from Python with a Python function, over 20,000 rows on a busy machine: the first lookup took 911 ms, later ones 0.3 ms, and scanning instead 162 ms each.
