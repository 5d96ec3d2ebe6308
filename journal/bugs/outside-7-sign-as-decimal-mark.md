# outside-7: `12€50` sold for 1,250.00

**Found by** the test pass on other projects' problems.

**How it showed.** The refusal advised `--decimals 2`, which then gave that price.

**Cause.** A currency sign was deleted wherever it was.

**Fix.** It is taken only from the ends. A price whose decimal mark also parts its thousands is refused.

**Tests.** The case `outside-7`, and `a_price_is_read_only_if_it_has_one_meaning`.
