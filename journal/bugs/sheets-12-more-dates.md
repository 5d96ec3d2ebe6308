# sheets-12: other ranges and dates were still taken as names

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** The days `30Jul-1Aug` and the seats `1/20/27`.

**Cause.** The patterns lacked them.

**Fix.** They have them.

**Tests.** The case `sheets-12`.
