# famine-1: under heavy slowness, doomed pending sales queued for another line's last unit

**How it showed.** Seed 7710865: "device 0 gets nothing done in a famine". The till was slow, not stuck: given more time, the famine ends a second after its limit of 180 s.
Its last sale had waited for one unit, which was lent to three of the till's other sales in turn. Each then heard that its other line was sold out, and handed the unit back. That took 25 to 45 s a time.

**Cause.** A first turn lasts 5 s. If it ends with no verdict, [one line goes first and alone](stock-12-pending-keeps-seats.md) from then on. "Sold out" for another line came 14 s after the turn's end, and was dropped.
So the sale did not ask about that line again until it had the first one's units.

**Fix.** A line that is refused as sold after its turn has ended goes first in the sale's next turn. The late refusal itself declines nothing: the line is claimed afresh, since stock may have come. The judge is unchanged.

**Cost.** If that line has been restocked meanwhile, the sale keeps its units for one turn while it waits for the other line.

**Test.** The scene `pending_sales_do_not_queue_for_one_line_once_another_is_known_to_be_sold_out`, with twelve such sales and syncs of 6 s. Without the fix five are still pending after 40 syncs' time. With it none is after 15.
The seed passes too, but that proves little: the fix changes its run before the famine begins, and that famine still takes some 155 s.

**An attack** played that scene 45 ways: with syncs of 2, 6 and 15 s, two or three lines in several orders, and the sold line restocked meanwhile or not. Every sale was settled within 41 syncs, and no promise was broken.

**What it does not change.** A sale whose sold-out line was skipped, or whose refusal was lost, still waits for its first line before it asks. Each round settles a sale, so that costs only time.
