# retake-4: when a missed cut turned up, grants went on before the leader had it

**Found by** the test pass that tried to break [the fix of minutes-4](minutes-4-lost-cut-while-a-member-is-down.md).

**How it showed.** Over a slow link to the leader, a seat sold twice, and hosts diverged.

**Cause.** Each host let claims through as soon as it had the cut itself. The leader decided them from its old books.

**Fix.** Each member writes a row once it has merged the cut, and all that the members held when the last came back. Grants go on when every member has.

**What is left.** A leader whose disk went back decides from its old books if no device has called with a missed cut.

**Cost.** Grants also wait for any other member that is away by then, until it is replaced or the flag is given.

**Test.** The case `retake-4`.
