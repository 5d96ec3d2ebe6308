# kiosk-10: a restored till said that another customer's basket was sold

**Found by** the test pass over clients and connectors.

**How it showed.** It watched its orders, and the app's counter had gone back. Nothing was sold.

**Cause.** Its own order in the view counted as a retry, before any marks were compared.

**Fix.** An own order with no memo is recalled from the view, and judged as one that was fetched.

**Test.** The case `kiosk-10`.
