# outside-10: a till did not open without its `nearby` address

**Found by** the test pass on problems that users of other products have reported.

**How it showed.** A till with `--nearby IP:PORT` was restarted while its Wi-Fi was away, and sold nothing.

**Cause.** A failure to bind failed the open.

**Fix.** If the device lacks the address, it opens, and tries to bind every 2 s. Waiting does not mend a port that another program has: see [taken-port](taken-port-device-does-not-open.md).

**Cost.** A mistyped address is now only a warning in the log. With port 0, `ready` shows port 0 if the address is missing.

**Tests.** The two cases `outside-10`.
