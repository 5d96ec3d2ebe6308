# stress-3: five long cashiers stopped an archive halfway

**Found by** the test pass on bad input.

**How it showed.** `archive` removed 404 of 1,000 sales, and then failed each time with a group that was too large.

**Cause.** A lot allows 640 bytes for each total, and a total held the whole drawer.

**Fix.** That of [stress-2](stress-2-long-cashier-hides-takings.md).

**Tests.** The case `stress-3`.
