# sheets-14: a search for `vip` buried `vip`

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** Thirty other matches came first.

**Cause.** The fix of design-12 listed all in order of name.

**Fix.** Names that begin with the text come first.

**Tests.** The case `sheets-14`.
