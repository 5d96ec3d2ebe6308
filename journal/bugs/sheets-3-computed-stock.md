# sheets-3: a computed stock of 62.375 became 62,375

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** The workbook's prices were text with decimal commas.

**Cause.** A number became text, whose point was then judged by those prices.

**Fix.** A number stays one, and a stock with a fraction is refused.

**Tests.** The case `sheets-3`.
