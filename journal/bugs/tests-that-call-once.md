# Tests that called a server once

**How it showed.** A system test failed in a fresh clone, since a server refused its raw connection as `Isolated`.

**Cause.** The harness waits until every server serves. A server that serves still turns a new session away until it has lately heard its peers, unless the caller insists. That lasts a moment after its start, and comes back on a busy machine. The library calls again, and four tests did not.

**Fix.** `RawDevice::open_with` calls again after that one goodbye, and after no other.
