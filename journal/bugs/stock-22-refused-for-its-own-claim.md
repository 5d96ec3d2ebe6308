# stock-22: a sale was refused for the units that its own first claim was being granted

**How it showed.** Found by reading, and shown with a scripted server. A claim for the last four units waits a second at a slow seam, while a top-up brings one. The customer hears `none_now`, or the pending sale is declined for good, and then the four arrive.

**Cause.** Since [guards-1](guards-1-last-units-of-a-slice.md) such a claim is replaced by one for the rest. The seam grants the first, and so refuses the second. A refusal needs no cut, so it overtakes the grant.

**Fix.** The till takes no shortage for an answer while a claim that it has replaced may yet be granted (`wallet/rights/till.rs`).

**Cost.** A true refusal can come a second later. If the first claim's answer is lost, the customer waits to the deadline and hears `unavailable`, and a pending sale takes another turn.

**Test.** `a_sale_is_not_refused_for_the_units_that_its_own_replaced_claim_is_being_granted`, in the device's `scripted/stock.rs`.
