# recovery-10: a full disk killed a server whose log was on that disk

This is one of the ways in which [server-2](server-2-unwritable-log.md) showed: the process exited with 101. That file has the cause, the fix and the test.
