# writeoff-4: a restore from a lender's old rows took a written-off right for a sale of all the stock

**How it showed.** By reading, and then in a test of that step alone. A restore tells a lender whose rows were set aside of all that its later rights show as spent. A right that is [written off](last-2-scattered-by-twins.md) shows every unit that there can be.
So all of the item would count as sold, and other tills' sales of it as out twice.

**Cause.** It took the row's word for units that the right never had.

**Fix.** It tells only of the right's own units.

**Cost.** None.

**Test.** `a_right_that_is_written_off_has_sold_only_its_own_units`, in the `control` crate's `backup/restore.rs`.
