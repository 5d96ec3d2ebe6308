# K48: `refund` frees a seat whose ticket stays valid (open)

**Found by** the review of known bugs and limits.

**How it showed.** A supervisor commits a group that only returns another till's sold seat. It goes back on sale, and the alarm names the seller.

**Cause.** A refund is a system key, and the ending of the ticket is an app's row. Servers do not know that the two belong together.

**The attempt.** We had a server quarantine a refund by a role with `sells_by_order` unless its group has the key of an order's ending. On processes, the bare refund went into quarantine. The same refund with one byte under the ending of an order that does not exist was taken. So the rule stops no thief, and would hold up an honest app that calls `refund` by itself. It was dropped.

**Not built.** To check that the row ends the very line that had those units, a server must read ticketing's values, in a site that it may not host. Recording who refunded takes a new row in the device's group, and a group that is repeated across `finalize` would then differ from its first copy, which is a forgery. A group of the server's own beside each refund would avoid that. It would name the thief and not stop it, and archiving would have to remove those rows.

**Tests.** `dishonest_roles::a_supervisor_frees_no_seat_without_ending_its_ticket` is expected to fail.
