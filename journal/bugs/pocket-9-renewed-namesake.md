# pocket-9: kiosk-6 returned once the earlier till's certificate was renewed

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** It said `lost` of a later namesake's sale that stands.

**Cause.** It compared the dates of the two enrolments, and each renewal moves those.

**Fix.** A device keeps its first certificate, and goes by the date in that. Nothing new is stored.

**Cost.** A replaced till that was renewed after its successor had enrolled counts as still in use, so the answer is `in_doubt`.

**What is left.** The later of two living namesakes still takes the earlier for replaced: see `kiosk-6-later`. A till that is offline looks just like one that is gone, and the manual promises `lost` for a replaced one.

**Test.** The case `pocket-9`.
