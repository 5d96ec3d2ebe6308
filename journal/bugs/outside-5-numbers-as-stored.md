# outside-5: a workbook's numbers were read as stored

**Found by** the test pass on other projects' problems.

**How it showed.** The seats `101,102,103` were one seat, the item `00417` was `417`, and a price of `=3*1.1` was refused.

**Cause.** A number was printed with all its digits, and without its format.

**Fix.** A number is rounded to the 15 digits that a spreadsheet shows. Where it is a name, it is refused if its format is not plain. Showing it as formatted would take the reader's locale, which the file lacks.
A formula that was never calculated is refused too: it had read as empty, or as a price of 0.

**What is left.** Hidden rows are read, as they are in the same sheet saved as CSV. The manual says so.

**Tests.** The case `outside-5`, `a_formula_that_was_never_calculated_is_refused`, and `a_workbook_of_any_kind_is_read_as_it_is_shown_or_refused`, on files that LibreOffice saved.
