# browser-9: calls waited for ever behind a frozen heir

**Found by** a model's test of browsers.

**How it showed.** A sale had no answer after 60 s, and was made when that tab woke.

**Cause.** The wait for a run had no end.

**Fix.** It fails after 20 s, and not as in doubt. Only a first opening by the page's own worker may take longer.

**Test.** The case `browser-9`.
