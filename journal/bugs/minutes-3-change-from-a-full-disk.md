# minutes-3: a change to stock from a full disk was lost unnamed

**Found by** the test pass over restores and lost history.

**How it showed.** A recovery ended as whole without an item that an office had created.

**Cause.** The office sent the request although it could not note it, and was closed before it had room.

**Fix.** No request is sent before it is noted. The call fails as a commit would, or as offline if it had been waiting for a server.

**Cost.** An office with a full disk cannot change stock.

**Test.** The case `minutes-3`.
