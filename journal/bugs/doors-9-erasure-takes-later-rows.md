# doors-9: an erasure destroyed later notes and holders

**Found by** the test pass over the fixes of gates and erasing.

**How it showed.** A desk added both to a sale that it showed as erased. Hosts blanked them, if the desk was of format 34 or the eraser's clock was fast.

**Cause.** A lasting erasure goes by clocks, and took a row with no date for an earlier one.

**Fix.** It spares a row with no date. Details that stay can be erased again, and destroyed ones cannot come back.

**What is left.** The fast clock has [a fix of its own](doors-9-clock-erasure-takes-later-rows.md).

**Tests.** The case `doors-9`.
