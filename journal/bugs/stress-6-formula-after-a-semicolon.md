# stress-6: a semicolon could start a formula in an export

**Found by** the test pass on odd input.

**How it showed.** A spreadsheet that splits at semicolons made a cell `=6*7` of the cashier `Ada;=6*7;`.

**Cause.** Only the start of a text was guarded.

**Fix.** So is what follows each semicolon, tab and line break. In JSON cells a semicolon is escaped. Quoting would not do, since such a spreadsheet sees the quote in the middle of a cell.

**Tests.** The case `stress-6`, and `no_part_of_a_cell_starts_a_formula_wherever_a_spreadsheet_splits_it`.
