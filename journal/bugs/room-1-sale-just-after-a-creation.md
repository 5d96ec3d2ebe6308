# room-1: a late sale that came just after its item was created again never reached a stock scope

**How it showed.** By reading, while fixing [waiting-2](waiting-2-sales-past-the-bound.md), and then in the escrow. A lost item is created again, and a stock scope keeps it. The root takes word of a late sale before its own cut has that decision.
The sale then waited at the root for good, and its seat stayed on sale, with no alarm.

**Cause.** The root looked an item's keeper up in its cut alone, and so took the item to be still lost. Only a creation hands waiting sales on, and that had been.

**Fix.** A seam reads [its own listings](../../crates/escrow/src/keepers.rs) as it does its other rows, under the decisions that its cut lacks.

**Cost.** None.

**Test.** `a_sale_reaches_its_keeper_although_the_roots_cut_lacks_the_items_creation`, in `escrow`.
