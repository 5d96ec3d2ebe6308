# shown-8: a stock report could count units as sold that never were

**How it showed.** With a row to a page, eight tills held shirts and handed them back, and sold none. Reports on a device and in the console said that some were sold. With pages of the usual size it takes an item with thousands of open loans.

**Cause.** A report reads again the items whose loans do not add up. If one still took several pages and went on changing, the fifth reading was reported as it was.
And loans that had swapped units between two pages still added up.

**Fix.** Loans that share a unit count as torn. After three such rounds, what is still torn is read from one cut, which a host [holds](shown-5-torn-fetch.md). A console asks for that with `Inquiry::ReadHeld`.

**Cost.** One more inquiry in the protocol. If no host can hold a cut, such a report is an error.

**Tests.** `units_that_two_tills_swap_between_two_pages_are_not_taken_for_sold` in `crates/stock-report`, and `an_item_whose_loans_never_hold_still_is_not_reported_as_sold` in `testing/system/true_answers.rs`.
