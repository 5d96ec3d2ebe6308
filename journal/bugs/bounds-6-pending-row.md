# bounds-6: a pending sale that was settled after a restart kept its pending version

**How it showed.** Found by reading, and then in a test. It was never released. The row had two versions for good. The settlement won, but the other kept the sale's needs and intent, with the customer's details.

**Cause.** Since [lostcut-1](lostcut-1-unchecked-versions.md) a version's name is salted. A pending sale's record kept its group's dot, which then named nothing. Within one run that did not show, since a run replaces its own writes.

**Fix.** The record keeps the version's name.

**Cost.** Four bytes in each record.

**Tests.** `pending::a_settlement_replaces_the_pending_row_of_an_earlier_run` in `device`. The simulator's oracle, which looked only at the winner, now looks at every version of a settled row.
