# lanes-4: one server's start spoilt another's vouch

**Found by** the test pass over the fixes of servers and readers.

**How it showed.** `vouch` said that a server's note in `/dev/shm` was gone.

**Cause.** A start removes the notes on directories that do not exist. One in another mount namespace does not, as seen from there.

**Fix.** A note names its namespace, and only that one removes it.

**Cost.** The notes of a namespace that has ended stay until the next boot. Each takes a page.

**Test.** The case `lanes-4`.
