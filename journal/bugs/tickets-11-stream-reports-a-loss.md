# tickets-11: the stream said that a sale was lost, with no restore

**How it showed.** A code was scanned on another day's list before its sale arrived, and the sale came with all four parts `null`.

**Cause.** Any changed sale that had no parts was taken for lost.

**Fix.** Only one of which a row was removed is.

**Cost.** None.

**Test.** `a_scan_on_another_day_that_comes_before_its_sale_is_no_loss`, in `gateway/changes.rs`.
