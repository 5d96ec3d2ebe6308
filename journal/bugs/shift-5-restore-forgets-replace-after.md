# shift-5: a restore undid `replace-after`

**Found by** the test pass on the operator's tools.

**How it showed.** A cluster that was never to replace a silent host did so after 600 s, once restored.

**Cause.** The restore kept only the rulings of the old placement.

**Fix.** It keeps that setting too.

**Tests.** The case `shift-5`.
