# shift-4-till: gates refused a moved till's reprints

**Found by** the fix of [shift-4](shift-4-a-moved-desks-reprints.md), which left it.

**How it showed.** A plain till reprinted another's ticket, was moved, and its old id was revoked. The gate said `revoked`.

**Cause.** Its role may not write the row that keeps a reprint valid. A row that it may write, a thief may too.

**Fix.** Since encore-2 a move has its new key before it writes those rows. So the till writes a row of the kind that it may, and its new id signs that row's key. A gate believes the row while that id has the same role, and is not revoked. Such a device could print the line itself, so nobody gains anything.

**Cost.** About 400 bytes for each reprinted line and day, and one more signature to check when such a code is scanned.

**Since replaced:** see [guessed identities](guessed-identities.md).

**Tests.** The two cases of `shift-4-till`. One checks that the reprint is refused once the new id is revoked. A case of `shift-4` now also runs with a till, against old gates, the alarms and an archive.
