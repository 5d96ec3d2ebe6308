# outside-17: the package made no user where its group existed

**Found by** the test pass on other projects' problems.

**How it showed.** `postinst` succeeded, and the unit's user did not exist.

**Cause.** It excused status 9 of `useradd`, which is also given for a group.

**Fix.** It looks both up, uses a group that exists, and excuses nothing.

**Tests.** The case `outside-17`.
