# locks-5: a renewal put an honest till in quarantine after a restore

**Found by** the test pass over the fixes of access.

**How it showed.** A till that enrolled around a `renew-server` was unproven after a restore, and its sales waited for `accept`.

**Cause.** The fix of [K41](K41-old-key-outlived-its-renewal.md) took the roll when the command ran. The old key went on enrolling until the restart, and the command took no roll of a site that was cut off, or before `finalize`.

**Fix.** Each server that sees a key end puts its own homes' devices of that server on the roll, in the order that records the end.

**Cost.** One more order for each home. A server that restarts again before its order is agreed leaves that to the home's other hosts.

**Test.** The case `locks-5`.
