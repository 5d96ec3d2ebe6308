# forcing-3: a partition raised the alarm of a lost decision

**How it showed.** A leader decided after a batch from another site, and was then cut off, like that site. Its heir lacked the batch, so it could not take over. After ten seconds it logged that the decision would never come, and no longer said `repaired`. It went on as soon as the links were mended.

**Cause.** The alarm of [limits-4](limits-4-damaged-logs.md) went by what the servers that were present held.

**Fix.** It is raised only while every member is present. The stall still shows, and still raises `SeamStalled`.

**Cost.** With a member away, a decision that is really lost shows only as that stall.

**Test.** The scene `a_takeover_that_waits_for_an_absent_site_raises_no_alarm`, with the fail point `takeover-alarm-ignores-the-absent`. With `takeover-alarm-ignores-the-backlog`, it also shows that a server which is only behind raises none.
