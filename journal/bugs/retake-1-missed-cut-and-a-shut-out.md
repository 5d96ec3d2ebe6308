# retake-1: replacing the absent member let grants go on with no doubt

**Found by** the test pass that tried to break [the fix of minutes-4](minutes-4-lost-cut-while-a-member-is-down.md).

**How it showed.** After the advised `replace`, an absent till's seat sold again with no flag.

**Cause.** That command shuts the server out, after which no device can prove a cut. The same test was applied to a missed cut that was already recorded, and dropped it.

**Fix.** A recorded cut stands whatever is shut out later. Once every member is here and none has it, the hosts begin the doubt themselves, without its device.

**Test.** The case `retake-1`.
