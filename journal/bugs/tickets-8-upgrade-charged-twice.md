# tickets-8: a retried upgrade charged twice in Python and Kotlin

**How it showed.** The retry upgraded the order's next line.

**Cause.** The bindings had no way to name the new line, which is what makes a repeat known.

**Fix.** `upgrade` takes `new_line`, and a repeat raises `NameInUse`. It [waits for the first try](promises-3-retry-told-of-no-sale.md).

**Cost.** One more argument in Swift's raw `upgrade`. An upgrade that names neither line is still a new request each time.

**Test.** `test_a_retried_upgrade_charges_once`, and Kotlin's "a retried upgrade charges once, and a refund of no lines pays nothing".
