# field-12, field-17: euros were listed as pounds, and dollars as kronor

**Found by.** A model's test of prices.

**How it showed.** A cell that showed `120.75 €` by its format was listed in GBP. `$45.00` was taken for SEK, and `£45.00` for PHP.

**Cause.** Only a cell's text was searched for a sign, and a sign fitted nearly every currency.

**Fix.** A `Look` keeps the sign or the code that its format shows, in all three kinds of workbook. A table says which currencies have each sign.

**Test.** `scripts/test-cases field-12 field-17`.
