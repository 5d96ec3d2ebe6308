# stock-12: pending sales kept seats of healthy seams from customers

**How it showed.** With a stock scope down, 18 of 20 customers heard `none_now` for unsold seats of their own site.

**Cause.** Each turn of a pending sale claimed every line, and kept what it got for 5 s in every 5.5.

**Fix.** After a turn with no verdict, the line that failed goes first and alone. Until it is met the sale claims nothing else, and reserves none of the till's own stock. The rest then get a whole turn.

**Cost.** One more round trip for a sale that has had a setback. Its first turn still keeps its other lines for 5 s.

**Test.** `a_pending_sale_that_waits_for_one_seam_takes_nothing_else_after_its_first_turn`, in the device's `scripted/stock.rs`.
