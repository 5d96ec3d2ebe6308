# An old price beat a later import

**Found by** the test pass on the operator's commands.

**How it showed.** After a restore, an import of 45.00 succeeded. A desk then delivered its earlier 10.00, and tills charged that.

**Cause.** `set_all` wrote no field that looked unchanged.

**Fix.** It writes every field, and `set` goes through it. A repeated import now sends tills all its listings again.

**Test.** `an_import_beats_an_earlier_price_that_it_could_not_see` in `testing/system/listings.rs`.
