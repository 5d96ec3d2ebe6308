# pocket-9: kiosk-6 returns once the earlier till's certificate is renewed (open)

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** It says `lost` of a later namesake's sale that stands.

**Cause.** The only date of an enrolment is that of its latest certificate.

**What is left.** There was no time to add the first date to the enrolment.

**Test.** The case `pocket-9`, which is expected to fail.
