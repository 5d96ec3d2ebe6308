# money-4, field-21: `import` read a price before it knew its currency

**Found by.** A model's test of prices.

**How it showed.** `4500` yen was listed as 450000 with `--decimals 2`, as was `4500.00` at a site in yen. `4500,10,JPY` was refused, as if it had a decimal comma.

**Cause.** A cell became an amount as the file was read, by the option or by two decimals. The listing's and the scope's currencies were looked up only afterwards.

**Fix.** A cell is now a `Price`, which becomes an amount only with its currency, in `Catalog::check`. The option only says that zeros were left out, and must agree with the currency. The price is written together with the currency that it was read in.

**Test.** `scripts/test-cases money-4 field-21`, and the tests in `catalog/src/price.rs`.
