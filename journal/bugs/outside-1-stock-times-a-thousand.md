# outside-1: a stock of 250.000 became 250,000

**Found by** the test pass on other projects' problems.

**How it showed.** `hoodie;250.000;39.50` read its point both ways, and a till sold 300 of 250.

**Cause.** The decimal mark was guessed from the delimiter.

**Fix.** A lone mark before three digits parts thousands only if the file shows that: its prices use the other mark alone, or it has no such price and the mark is its delimiter. Otherwise the line is refused. `--dry-run` shows each stock.
Refusing every such stock was simpler, but would have refused the `"5,000"` that English spreadsheets write.

**Tests.** The case `outside-1`, and `a_mark_in_a_stock_parts_thousands_only_if_the_file_shows_that_it_is_no_decimal_mark`.
