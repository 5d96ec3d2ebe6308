# tape-2: a recovery did not wait for a copy from before a move

**Found by** the test pass over the core.

**How it showed.** The backup showed an id as moved. A spare handheld was then set up from an older copy, and sold under that id. The recovery ended as whole, and the sale's refund showed alone.

**Cause.** Only the lost history recorded that the id was in use again.

**Fix.** The group that records it also adds one to the count of enrolments. A device that is shown its edits then reports more enrolments than the roll accounts for, and the recovery lists that as `unlisted`. Waiting for every moved id would need the flag at each restore once an old folder is deleted.

**What is left.** If no returning device had a cut since, the copy's sales are unnamed until it calls, as an unlisted device's are.

**Test.** The case `tape-2`.
