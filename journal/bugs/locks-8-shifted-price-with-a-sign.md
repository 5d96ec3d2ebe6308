# locks-8: `2,500,$12.50` still shifted its line

**Found by** the test pass over the fixes of access.

**How it showed.** A shirt cost 500.00.

**Cause.** The fix of sheets-8 knew a second price only without a currency sign.

**Fix.** It reads that cell as any price is read.

**Tests.** The case `locks-8`.
