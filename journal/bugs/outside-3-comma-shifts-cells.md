# outside-3: an unquoted `5,000` made a shirt free

**Found by** the test pass on other projects' problems.

**How it showed.** The stock was 5, and the price `000`.

**Cause.** A line could have more cells than the header, if those were blank.

**Fix.** Such a line is refused. So is a stock that is followed by `,000`, which can happen with no cell too many.

**Tests.** The case `outside-3`, and `a_cell_that_was_shifted_or_that_a_spreadsheet_rewrote_is_refused`.
