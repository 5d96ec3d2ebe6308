# locks-1, locks-2: an honest member's sales went into quarantine

**Found by** the test pass over the fixes of access.

**How it showed.** It had changed an app's own row whose key looked like one that another role only creates.

**Cause.** The fix of K45 went by the form of every such key, in any scope and under the latest roles.

**Fix.** It guards only the ticket books.

**Tests.** The cases `locks-1` and `locks-2`.
