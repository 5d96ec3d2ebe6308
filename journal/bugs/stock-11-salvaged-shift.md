# stock-11: a salvaged till could keep no right

This is [device-14](device-14-salvaged-shift.md), found a second time. That file has the cause, the fix and the test.
