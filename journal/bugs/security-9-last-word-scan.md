# security-9: one scan with the greatest clock had the last word for good

**How it showed.** After such a false exit, an honest gate admitted one code five times. After such a false entry, a paid ticket never came in.

**Cause.** A new scan took the greatest clock that it had seen, plus one. At the top that saturated, and the ids decided.

**Fix.** A scan that follows one with the greatest clock names it by a hash. Among such scans the order is by the length of that chain, which each reader counts, so there is no number to exhaust.
The row also has a hash of all the scans that its gate saw, so a forger cannot name it in advance. All other scans are ordered by their clocks, as before.

**Cost.** A new field in a scan's row, free until a forger makes it needed. A false scan still misleads gates until the next honest one.

**Test.** `a_scan_comes_after_one_with_the_greatest_clock` and `a_forger_cannot_come_after_a_scan_that_has_yet_to_be_made`, in `books/gate.rs`.
