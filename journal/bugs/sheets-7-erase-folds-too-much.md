# sheets-7: erasing Kir also erased Kır

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** `erase --matching` took two Turkish names for one.

**Cause.** The fix of boxoffice-8 compared them as capitals.

**Fix.** It does so only if one of them is written in capitals.

**Tests.** The case `sheets-7`.
