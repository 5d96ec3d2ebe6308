# waiting-5: the alarm for a seat with two buyers did not lead to its tickets

**How it showed.** By checking a test that the fix of [twice-1](twice-1-seat-added-again.md) had weakened. `DoubleSpend` named only the item, and the stock report only the seat's number in the map as it is now.
The runbook said to find the orders by that, but the one from before the restore has the old number, which may now be another seat's.

**Cause.** The audit's search for two tickets with one label went with that fix, and the seam's alarm has only numbers.

**Fix.** The [survey](../../crates/console/src/survey.rs) reads the keeper's map, and the alarm names up to ten seats. An export of the orders has both tickets under that label.

**Cost.** One or two reads of a map in each pass, for each of a scope's first 50 items with this alarm. The alarm does not name the orders. It names no seat if the map is out of reach, or if it is a site's alarm for its slice of another scope's item.

**Test.** In `restored_books::`, `a_lost_seat_that_is_added_in_another_place_and_sold_before_its_first_sale_arrives_has_an_alarm` asks for the label, and finds just the two orders by it.
