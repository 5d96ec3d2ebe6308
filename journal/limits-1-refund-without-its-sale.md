# limits-1: a refund or an upgrade showed without its lost sale

**How it showed.** After a restore or a salvage, an upgrade whose sale was lost was an ordinary entry in the gate list. The export left out payments that the takings counted. No alarm said what had happened, and after a salvage the audit called the upgrading till tampered with.

**Cause.** A gate list could not tell a lost sale from an upgrade to another day. Nothing looked for later rows without an order.

**Fix.** The cause is gone for good, and the money has changed hands, so the rows are kept and marked. An ending says whether the sale's own row was on that list, so every book shows such a sale as broken, with the reason.
The ledger still lists the payments, gates still go by the rows, and the audit raises "lost sale".

**Cost.** A new field in `end` rows, free until it is used. A forger's upgrade of a sale that never was now raises this alarm, and not "ticket without stock", if its units are really spent.
Raw rows, and the `ended` and `added` events that are told from one row alone, still name such a sale with no mark. So does the list of another day that only the upgrade was for. An app's own rows get no such help.

**Test.** `lost_sales::what_is_left_is_never_an_ordinary_row_and_is_counted_and_raises_an_alarm`.
`no_raw_row_ends_a_line_of_a_sale_that_is_not_there` shows what is left, and is expected to fail. No fix was tried for that: the store does not know which rows belong together, and hiding them would hide money that has changed hands.
