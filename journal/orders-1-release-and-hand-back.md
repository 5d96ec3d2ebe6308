# orders-1: a release of units that their till has handed back raises a false `DoubleSpend` (open)

[The design](releasing-units.md) had this as a cost, and the README did not.

**How it shows.** A till hands its units back, and is released at a host that has not seen that. The hand-back may be in its outbox, or on the other side of a partition. Once both are merged, the alarm says that it used those units twice. It sold none, and each goes on sale once.

**Cause.** A release is a hand-back, so the two are a second use of the right.

**Why it is open.** The row of [ops-9](ops-9-release-at-two-hosts.md) could absorb the till's hand-back in most orders, but hosts must agree in all. If the right is retired before the release arrives, nothing says whether a unit was handed back, or sold and refunded.
The release must then do the same for both. So it must also do the same for both when it arrives before the retirement, and for a sale that is the alarm.
Keeping what was sold of every retired right would end it, at a row for each for good. This was reasoned about, and not built.

**Test.** `releasing::a_release_of_units_that_their_till_has_handed_back_raises_no_alarm` is expected to fail.
