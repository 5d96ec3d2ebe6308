# sheets-13: a workbook with two lines of remarks was refused

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** Its item "is already on line 2".

**Cause.** The fix of outside-4 made an item of the second line.

**Fix.** A line that has nothing of its own to read is passed over.

**Tests.** The case `sheets-13`.
