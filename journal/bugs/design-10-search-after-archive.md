# design-10: a search failed after an archive

**Found by** the test pass on the design.

**How it showed.** A customer with an archived order and a later one was `not_found`.

**Cause.** The index keeps removed sales, and the search did not pass over `Archived`.

**Fix.** It does. No other caller tells that from `NoSuchSale`.

**Tests.** The case `design-10`.
