# files-3: after a salvage, `void` took back an old sale

**Found by** the check of the fixes.

**How it showed.** Of three offline sales, a salvaged till could void the first and not the last.

**Cause.** The two files of the second copy were replayed in order of name, so an older value of a memo won.

**Fix.** They are replayed in the order of their groups.

**Test.** The case `salvage_mixes_up_memos.py`.
