# limits-1: a refund or an upgrade showed without its lost sale (partly fixed)

**How it showed.** After a restore or a salvage, an upgrade whose sale was lost was an ordinary entry in the gate list. The export left out payments that the takings counted. No alarm said what had happened, and after a salvage the audit called the upgrading till tampered with.

**Cause.** A gate list could not tell a lost sale from an upgrade to another day. Nothing looked for later rows without an order.

**Fix.** The cause is gone for good, and the money has changed hands, so the rows are kept and marked. An ending says whether the sale's own row was on that list, so every book shows such a sale as broken, with the reason.
The ledger still lists the payments, gates still go by the rows, and the audit raises "lost sale".

`gate` and `orders` events list such sales under `lost`. The list of a day that only an upgrade is for never had the sale's own row, so the upgrade's rows there name the list that did.
A reader [looks for it](../../crates/tickets/src/lost.rs) in its view, or else asks a server.

**Cost.** A new field in `add` and `end` rows, free until it is used. Reading a ticket that only an upgrade has put on a list, or an event about one, takes a round trip, and up to 3 s on a dead link. Scans never wait.
Rust's `Gate::ticket` is now `async`. A forger's upgrade of a sale that never was raises this alarm, and not "ticket without stock", if its units are really spent.

**Test.** In `lost_sales::`: `what_is_left_is_never_an_ordinary_row_and_is_counted_and_raises_an_alarm` and `events_and_the_list_of_another_day_say_which_upgrade_has_lost_its_sale`.

**Still open.** Two things, each with an expected failure.

- *Raw rows*, and an app's own: `no_raw_row_ends_a_line_of_a_sale_that_is_not_there`. No store can pass that test and keep its other promises. The sale's row is on no disk, and the refund was saved.
  A raw read must then show the refund alone, or hide a saved edit, or show a row that nobody wrote. It does the first. The sale's key is a prefix of the refund's, so a reader of the same prefix can see that it is missing, and `lost_sales` does that for it.
- *A gate of another day that is offline*: `an_offline_gate_of_another_day_marks_an_upgrade_whose_sale_is_lost`. It holds nothing that differs between a sale that was lost and one that was not.

A mark that servers write beside the row would serve both. We thought through three that fail at once. The uploading server cannot make it: it may not host the scope, and two servers may take one group and disagree.
Hosts that mark a row whose cause is *absent* would differ whenever a removal of that cause is concurrent. Hosts that go by the cause's *dot* miss a salvage, whose stand-in takes that dot.

We built a fourth, and took it out again. A write named the key that it rested on. While no edit of that key had ever arrived, hosts listed the row and counted one in it, for up to 128 rows a key. The offline gate's test passed, and hosts agreed in the orders that we tried.
But to agree, hosts must take every mark off in the very step that brings the cause, and so a dishonest till can save up work. We left 128 rows waiting on each of 8,192 keys, and then wrote those keys in eight groups, which is within one device's burst.
That step changed a million rows and took 5.6 s, against 37 ms for the same groups on other keys. Every host of the scope would stand still for that long. Any cap on the marks is also the factor by which a thief multiplies its budget, and one upgrade can need over 60.
It also doubled the edits of a refund. That is worse than the missing mark, since gates go by the rows either way.

**Since then.** A restore [no longer loses](../decisions/one-way-to-start-over.md) a sale that its till still keeps, and a refund waits up to 20 seconds for it. What is left above now takes `restore --go-back`, or the loss of the servers' copies and of the till's too.
It also shows for as long as that till stays out of touch after a restore.
