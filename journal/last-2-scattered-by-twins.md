# last-2: two copies of a device scatter a right until servers refuse an outbox (open)

This was left of [device-2](device-2-scattered-seat-maps.md).

**How it showed.** On processes, with both copies played by hand. One sells 16,384 separate units of a right, and the other sells a few more. Each sale passes the library's own check, on all that its copy knows.
The server refuses the second copy's third sale: "too many runs". A library would send that again for ever, with all that follows it waiting.

The library sells lowest first, and leaves a gap only for a basket that is still open. No test has made it scatter a right so finely by itself.

**Cause.** A device counts the runs of its own uses, and a server those of all copies. A copy that was rolled back with its witness does not know that there is another.

**What could fix it.** Neither way was built. A server could allow for more runs, as it does when it is in doubt, but it cannot tell two copies from one tampered device, so that would raise the bound for all, and enough copies would pass that too.
Or it could take the group and not record its units in the right's row, but that row is what shows a unit to be sold twice.

**Test.** `delivery::a_right_that_two_copies_have_scattered_between_them_blocks_no_outbox` is expected to fail.
