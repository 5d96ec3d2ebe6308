# tickets-9: a refund of no lines refunded everything

**How it showed.** `"lines":[]` paid out the whole order, in JSON lines and in every SDK. Only the gateway refused it.

**Cause.** The till took an empty list to mean all.

**Fix.** `Refund::lines` is optional, and the till refuses an empty list. No layer has a check of its own any more.

**Cost.** In Rust and in Swift's raw `refund` the type changes. Python and Kotlin code that passed an empty list for "all" must leave it out.

**Test.** `true_answers::a_refund_of_no_lines_refunds_nothing`, and one in each SDK.
