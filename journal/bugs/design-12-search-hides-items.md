# design-12: a search for `shirt` hid `t-shirt`

**Found by** the test passes on screens and on the design.

**How it showed.** Once `shirt-bag` existed, the console and `status stock` listed only that.

**Cause.** Names were searched in full only if none began with the text.

**Fix.** They always are, whatever their accents. So each search may now read all of a scope's names.

**Tests.** The case `design-12`.
