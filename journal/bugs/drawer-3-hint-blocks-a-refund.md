# drawer-3: a neighbour's hint blocked a refund, or gave a false reason

**Found by** the check of the fixes of tills and stock.

**How it showed.** With no server, a neighbour upgraded a line and refunded the upgrade. The order was then said to be unreadable. After a neighbour's transfer it was said to be refunded in full.

**Cause.** The fix of design-16 read hinted endings as rows of the order, which lacked the lines that those groups had added.

**Fix.** The order is read from its rows alone, and hints then end its places. The ending of a line that a hinted transfer added counts against the line that it came from. A transfer itself stops only another transfer, since a refund voids the new holder's ticket too. If hints leave nothing valid, the error says that the line has ended.

**What is left.** A refund of a whole order leaves out a line that a neighbour's upgrade has added, until a server brings that line. No hint has its price.

**Test.** The three cases of `drawer-3`.
