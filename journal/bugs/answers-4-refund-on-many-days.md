# answers-4: a sale that upgrades had put on many days could not be refunded (partly fixed)

**How it showed.** A sale of eight passes had four upgraded, each to 32 other days. Its refund was rejected as 1,049 edits.

**Cause.** The fix of tickets-14 went by the number of lines alone. A sale is for at most 32 days, but each upgrade can add as many.

**Fix.** A refund also writes one row in each book if its lines times its lists come to over 64.

That row still named each line on each list, so 256 lines on 450 days came to 642,604 bytes. And a refund took an edit for each grant in each line, so 256 lines from the same five grants came to 1,284. Three more changes:

- An upgrade's line goes only on the basket's lists and on those of its own days, and a large refund names a line only on the lists that have it.
- A large refund frees each grant's units with one edit, as the sale spent them.
- No encoding holds any number of days or grants. So a large sale or upgrade rehearses the refund of its whole order, and fails with `TooLargeToRefund` if that would not fit a group.

**What is left.** Tills that do not see each other can between them upgrade one order past that bound, and refunds of scattered places can take one a little past it. It must then be refunded by lines or places. The error says to split it.

No fix is possible while [a group has a bound](limits-14-sizes.md). An upgrade to an unlimited line needs no server, so any number of tills can each add 32 days unseen. Each day's gates watch a prefix of their own, so a whole refund must write into each.
The error is the least harm. We only reasoned about the first two of the other choices:

| option | why not |
| --- | --- |
| Refuse the upgrade | It takes a server to know of the others, and such an edit is never refused. A lower bound for each till only takes more tills. |
| End the days' lists in later groups | A gate would then admit a ticket that the order shows as refunded, and for good if the till died in between. |
| Split the refund by lines, unasked | A till that dies between two parts has told nobody of the first. The retry answers with only the rest, so the customer is paid less than the ledger says. An app that splits it has an answer for each part. |

**The split was built, and taken out.** `Till::refund_with` halved the lines until each part fitted a group, and answered with one receipt for all. The expected failure then passed, with the right total.
But a till that was killed 24 ms into that refund came back with 19 of its 39 lines refunded, and had told nobody. That is half a refund, which is worse than an error that changes nothing.
It is in the history as "answers-4: Try refunding in halves an order that is too large for one group", with that test.

**Not tried, for lack of time.** The parts could be committed under one hold of the replica, so that one sync saves them all. That might cure the killed till. Other replicas would still show some parts without the rest, and for good if the till were lost between two uploads.

**Cost.** The list of a day that only one upgrade is for no longer shows other upgrades' lines, which did not admit there. An order of over 64 lines, days and runs of units takes about twice as long to sell or upgrade.
A sale within 8 edits or 32 KiB of the largest refund is now refused. No encoding changes.

**Test.** `passes::a_sale_that_upgrades_have_put_on_many_days_can_be_refunded_at_once`, and the four tests after it. The last, `an_order_that_two_tills_have_upgraded_unseen_can_be_refunded_at_once`, is expected to fail.
