# seeds-3: under heavy slowness a pending sale was granted and handed back over and over

**How it showed.** In two seeds' famines a pending sale took 196 and 259 s to settle.

**Cause.** A turn lasted 5 s. A slower grant came between two turns, and was handed back.

**Fix.** A turn lasts four times as long as grants have lately taken, and a server's giving up no longer ends it.
So that this cannot undo [stock-12](stock-12-pending-keeps-seats.md), a sale's first turn, in which it claims all its lines, is never longer than 5 s. And what is known of slow grants fades by a second in every eight.

**Cost.** For up to 160 s after a slow grant, a sale that has had a setback may take a turn of up to 80 s, and keep its place among the 64 that are claimed for at once.

**Test.** The scene `a_pending_sale_is_settled_although_a_grant_takes_longer_than_its_turn`. `one_slow_grant_lengthens_no_first_turn_and_other_turns_only_for_a_while`, in the device's `scripted/stock.rs`.
