# stress-2: long cashiers made a site's takings unreadable

**Found by** the test pass on bad input.

**How it showed.** A till committed 300 payments, each with a cashier of 112 KiB. The answer to `takings` was larger than a frame, at every host.

**Cause.** Only the till's own calls checked a drawer. The takings, the archive and the console size their work by counting drawers.

**Fix.** A cashier, a tender or a till's name of over 64 bytes is shortened as its row is decoded, which every reader passes. It ends in a digest of the whole.

We did not call such a row unreadable. Its money would then leave the takings, and an archive that was stuck on it would number its totals differently when it went on.

**Cost.** None for honest rows. A server of an older release still fails this way.

**Tests.** The cases `stress-2`.
