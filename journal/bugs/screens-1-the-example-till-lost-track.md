# screens-1: the example till lost track of its sale

**How it showed.** A double tap on Cash sold and then refunded. A reload hid a sale, so it was rung up again. A retry after a
lost answer showed an error and no ticket. A gate said "got in twice" of a refunded ticket. Revoking one till ended the app.

**Cause.** The basket's id and the receipt lived only in the page's memory, and a new screen took taps at once. The gate read
`flagged` as "repeats". Background tasks had nobody to catch their errors.

**Fix.** The till saves its step before it sends a request, and repeats the request until it has an answer. The handheld
answers a repeat with the first receipt or refund. A new screen's buttons are disabled for 600 ms, and a refund is confirmed
first, with a warning if the ticket has been used. A background failure goes on its own handheld's screen.

**Test.** `examples/festival/test/mishaps.test.ts`.
