# stock-8: a till was never topped up after a recall

**How it showed.** One large order recalled every till's units. They then held nothing, with 10,040 free, until their own next customer.

**Cause.** The wallet looked at an item again after a trim or a new right, but not after it had handed back a recalled one.

**Fix.** A recall counts as a trim, so the till asks again after a pause.

**Cost.** One more top-up for each recalled till.

**Test.** `a_till_whose_stock_was_recalled_asks_for_more`, in the device's `scripted/stock.rs`. The scene `a_till_is_stocked_again_after_a_recall`, with the fail point `recall-ends-top-ups`.
Every seeded run now requires, after its healing, that a till with a forecast gets some of a plentiful item.
