# outside-4: a merged cell held only for its first row

**Found by** the test pass on other projects' problems.

**How it showed.** The second pass had no days, so it was paid for and had no code.

**Cause.** Merges were not read.

**Fix.** `Sheet::merged` gives the value to each of the rows, in xlsx, xls and ods files.

**Tests.** The case `outside-4`, and `a_workbook_of_any_kind_is_read_as_it_is_shown_or_refused`, on files that LibreOffice saved.
