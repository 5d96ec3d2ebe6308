# rollcall-14: a recovery's flag showed edits without a cause that the backup had in quarantine

**Found by** the check of clients' records, at seed 930951 with `--restore lossy`.

**How it showed.** 8,955 reads showed edits without a note that they rested on, and the note came back a second later. It looked like lost data, and none was lost.

**Cause.** A revoked till's note was in quarantine when the backup was taken. The operator then accepted it, others built on it, and the till was lost. The recovery listed the till only as `absent`, and the manual had the operator give the flag first and look at the quarantine afterwards.

**Fix.** `accept` notes in the directory how far it went. The flag first repeats each one that the backup lacks. A lost `reinstate` names no group, and the device may have been stolen since, so that is not repeated: the list shows such a device as `barred` or `quarantined`, whose advice is to accept. The manual now has that order too.

**What is left.** An `accept` from another copy of the directory, or by an earlier release, is not repeated.

**The same check's other failures.** Two runs listed a moved till's old id as `put_back`, each after `move` had been killed twice. The first guess was a kill before the old id's first witness. A case that killed it there passed: the witness is written before the journal. In both runs the check had put back the new id's whole folder, which holds the old one's, so the list was true. A seat in two sales was the judge's own memory of a line that the flag had given up. A line that was ended twice had first been ended offline, on a disk that was then put back.

**Test.** The cases `rollcall-14`.
