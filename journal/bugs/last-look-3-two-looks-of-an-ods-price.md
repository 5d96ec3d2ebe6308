# last-look-3, last-look-4: `import` misjudges two looks of an ods price

**Found by** the test pass over the last fixes.

**How it showed.** 12.5, shown rounded in Arabic-Indic digits, was imported. And 0.5, shown as `1/2`, was refused as rounded, which 0.2.0 imports.

**Cause.** `Look::of_text` knows only the digits 0 to 9, and `FRACTION` needs a whole part.

**Fix.** [A text that cannot be read is refused](field-8-import-read-another-number.md), and a fraction needs no whole part.

**Test.** The cases `last-look-3` and `last-look-4`.
