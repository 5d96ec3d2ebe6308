# True codes were refused with some keyboard layouts

**Found by** the test pass with outside tools.

**How it showed.** Slovak, Czech QWERTY and Bulgarian handhelds said `unreadable` or `altered`.

**Cause.** The table had only some layouts of each family.

**Fix.** `scripts/scanner-layouts` makes the table from every layout that libxkbcommon knows: 305 distinct lines.

**Test.** `scripts/test-cases outside-13`.
