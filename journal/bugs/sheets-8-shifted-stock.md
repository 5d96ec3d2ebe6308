# sheets-8: an unquoted `2,500` still shifted its line

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** Two shirts went on sale at 500.00.

**Cause.** Only `,000` was looked for.

**Fix.** Any three digits are refused if a second price follows them.

`2,500,12` reads just as a stock, a price and a remark do, so [that is refused too](field-8-import-read-another-number.md).

**Tests.** The case `sheets-8`.
