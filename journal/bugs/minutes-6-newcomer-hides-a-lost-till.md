# minutes-6: a new device hid a till that enrolled in the lost history

**Found by** the test pass over restores and lost history.

**How it showed.** The doubt ended with no flag, and that till's seat was granted again.

**Cause.** [The fix of minutes-1](minutes-1-till-of-the-lost-history.md) compared two counts, and a device that enrolled after the loss made up the difference.

**Fix.** The root records the second at which each device enrols. A device is told the latest of those with the count, and later ones are left out of the comparison. The latest date of the cut, and not the time of telling, so that a clock which is ahead holds up no doubt. A list of ids would be exact, but every device would have to be sent it.

**What is left.** A new device still hides a lost one if its server's clock dates it no later than the last enrolment that the device was told of.

**Cost.** One row for each enrolment, and one short scan for each cut.

**Test.** The case `minutes-6`.
