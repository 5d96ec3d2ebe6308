# field-15, field-16: a price and its currency changed apart

**Found by.** A model's test of prices.

**How it showed.** A line with a new currency and no price made 20.00 GBP into 20.00 SEK. A price that was listed again after a site's change to EUR stayed in GBP.

**Cause.** Each field of a listing is set by itself, and a price with no currency took the listing's before the scope's.

**Fix.** `import` refuses a line that changes a price's currency and gives no price. `import` and `set_item` refuse a price that names no currency while its listing's and its scope's differ.

**Test.** `scripts/test-cases field-15 field-16`.
