# outside-6: the seats `20-Jan` were sold

**Found by** the test pass on other projects' problems.

**How it showed.** A spreadsheet had made a date of `1-20`, and saved it as CSV. `#REF!` and `5.01235E+12` were names too.

**Cause.** Only the reader of workbooks looked for dates and errors.

**Fix.** `catalog/src/mangled.rs` knows them by their text, and every cell of every kind of file passes it.

**Tests.** The case `outside-6`, and `a_cell_that_was_shifted_or_that_a_spreadsheet_rewrote_is_refused`.
