# sheets-9: a NUL let a formula through

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** LibreOffice dropped it from a cashier's name, and ran the rest.

**Cause.** The export looked past white space only.

**Fix.** It looks past control characters too.

**Tests.** The case `sheets-9`.
