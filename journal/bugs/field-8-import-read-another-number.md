# field-8: `import` read another number than its cell or line showed

**How it showed.** A cell that showed 45.50 by the format `0\.00` sold for 4,550.00. `2,500,12` was a stock of 2. A price that was rounded in Arabic-Indic digits passed. `Friday` became a day that no gate had.

**Cause.** The importer dropped a format's literals, and took any number in an ods cell's text. Whatever it did not understand counted as true.

**Fix.** A look is true only if it matches a pattern that shows just the number. Two unquoted cells that may be one amount are refused, as are a day with a capital, and three decimals beside another decimal mark. The allowance for line breaks in the seats of 0.1.0 is gone.

Refusing every format with a literal would have been shorter. But `Fr. 12.-` and Indian grouping are literals too.

**Cost.** A clean line such as `200,500,12` is refused until a cell is quoted.

An ods cell is judged by its text, and 4550 that a literal point shows as `4.550` looks like German thousands. So if any format of the file writes text among a number's digits, no point in it is taken for a separator of thousands.

**Tests.** The cases `field-8`, `sheets-4-no-terms` and `last-look-3`, and the catalog's unit tests. Of 131 other ways to save two sample files, none was misread.
