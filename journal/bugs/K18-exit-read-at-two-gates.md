# An exit that two gates read let a second person in

**Found by** reasoning about [exits and clocks](../decisions/exits-and-clocks.md).

**How it showed.** A guest passed two exits and came back by an offline entrance. The ticket then admitted again, unflagged.

**Cause.** The second reading ended no stay, so it was taken for a slow gate's and moved past the next entry.

**Fix.** Another gate's reading within half an hour is the same exit. From format 35 an exit has its gate's own clock, since its place in the order may be later. The scans of two visits look the same if an exit gate is slow by about the time between them. That guest is told `duplicate`, and must be scanned out. With no bound at all, that would be so for any slow second gate.

**Test.** `scripts/test-cases K18`.
