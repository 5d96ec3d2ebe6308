# roll-2: a resale that came back before its refund counted as a double spend

**Found by** the drills of the new recovery.

**How it showed.** A recovery ended with nothing lost, and every server's counter of double spends had risen.

**Cause.** Seams book late sales as they come, and servers counted each word that a unit was out twice.

**Fix.** During a recovery and for 30 s after it, a server puts that count off. It then counts the items that still have a unit out twice. A right that is used twice counts at once, and a console's alarm goes by the rows. A seam still logs each such unit.

**Tests.** The case `roll-2`.
