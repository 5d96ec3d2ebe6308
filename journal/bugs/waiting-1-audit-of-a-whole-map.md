# waiting-1: with 10,000 tickets of one item from before a restore, the alarms took over a minute

**How it showed.** On processes. A till sold all of the largest map one by one, a restore lost the item, and it was created again in another order. `seamline status alarms` then took 66 s, just when an operator needs it.

**Cause.** For each ticket, the audit decoded the whole seat map, and four times the ticket's loan, which lists each seat that has moved.

**Fix.** [The audit](../../crates/console/src/audit/stock.rs) reads a map once for each batch of tickets, and remembers the loans that it has just decoded. It takes about 3 s.

**Cost.** It keeps the loans of 1 MiB of rows, and one more. [At first](probe-1-loans-that-take-turns.md) that was 128 KiB.

**Test.** `the_audit_is_not_held_up_by_a_whole_map_of_tickets_from_before_a_restore`, in `restored_books::`, allows the command 20 s of processor time.
