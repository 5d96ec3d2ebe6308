# orders-1: a release of units that their till has handed back raises a false `DoubleSpend`

[The design](../decisions/releasing-units.md) had this as a cost, and the README did not.

**How it shows.** A till hands its units back, and is released at a host that has not seen that. The hand-back may be in its outbox, or on the other side of a partition. Once both are merged, the alarm says that it used those units twice. It sold none, and each goes on sale once.

**Cause.** A release is a hand-back, so the two are a second use of the right.

**Fix.** While a right is there, its row shows which units were sold. One that was released and used twice, but never sold, raises no alarm: not in the console, the stock report, the log or the counter. The rows are merged as before, so hosts agree as before.
The audit excuses a ticket for a unit that has raised `DoubleSpend`, so it no longer excuses one for these.

**What is left.** A right is retired once all its units are back: at once if none was sold, or else if all that were are refunded. The alarm is raised then. It now says that the use may have been only a hand-back, and to look for a sale.

The row of [ops-9](ops-9-release-at-two-hosts.md) could absorb the till's hand-back in most orders, but hosts must agree in all. If the right is retired before the release arrives, nothing says whether a unit was handed back, or sold and refunded.
The release must then do the same for both. So it must also do the same for both when it arrives before the retirement, and for a sale that is the alarm.
Keeping what was sold of every retired right would end it, at a row for each for good. This was reasoned about, and not built.

Two other ways were weighed, and not built:

| option | why not |
| --- | --- |
| Go by the note that a server makes of a use whose right is gone | A sale that was taken while the right was there has no note. A later hand-back of that unit would then end a true alarm. |
| Have a release reach the right only when the lender confirms that it has freed the units | The retirement would always follow that, so hosts could agree. But until then a reinstated till would still have those units to sell, and it changes the merge. Too risky for the time left. |

**Cost.** One more row is read for each right that shows a second use. No encoding changes.

**Tests.** In `releasing::`, `a_hand_back_of_released_units_raises_no_alarm_while_their_right_shows_them_unsold`. `a_release_of_units_that_their_till_has_handed_back_raises_no_alarm` is expected to fail.

**The ending.** From format 34 it is the second option, with no change to any merge. A release asks the lender, which hands back to the right just the units that it has freed, and never retires that right. So if the till's hand-back comes first, the release touches nothing, and if it comes second, the right shows that nothing was sold. The host raises the count of the right's row at once, so a reinstated till is sent no more of it, even while the lender has no leader. Each released right keeps three small rows for good. A cluster at format 33 releases as before.
