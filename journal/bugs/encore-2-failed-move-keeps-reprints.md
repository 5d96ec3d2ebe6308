# encore-2: a failed move let a revoked desk's reprints admit

**Found by** the test pass over the fixes of restores and stock.

**How it showed.** A move was refused, since its token was spent. The desk was revoked, its reprint admitted, and the buyer's own code was then a `duplicate`.

**Cause.** The fix of shift-4 wrote its rows before any server had checked the token.

**Fix.** They are written once the new id has enrolled, and delivered before the old files are replaced. A move that fails in between is finished by repeating it, as before.

**Cost.** A device that has reprinted opens and syncs once more as it moves.

**Test.** The case `encore-2`.
