# tickets-2: typed JSON changed numbers

**How it showed.** `94.95886283158103` was stored as `94.95886283158104`, as was one float in eight. `10^30+1` became `1e+30`.

**Cause.** The parser's fast way of reading floats is not exact, and its values hold no integer beyond 64 bits.

**Fix.** Floats are parsed exactly. If an edit's `json` has such an integer, JSON lines and the gateway store its text as it was sent (`api/src/numbers.rs`). A row with one has the exact `value`, and no rounded `json`.
The parser's option for numbers of any size was not tried: it is known to break the flattened and tagged requests.

**Cost.** A request with `edits` is parsed twice. For such a value, spacing counts when the gateway compares two requests under one key.

**Test.** `true_answers::numbers_are_stored_as_they_were_sent`.
