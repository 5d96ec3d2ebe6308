# handheld-10: a set whose key was also a counter could not be edited

**Found by** the test pass on a device as an app drives it.

**How it showed.** Two offline devices gave one key two kinds. Each then showed the member, and `discard` was `rejected`.

**Cause.** A row with two kinds may be edited as either, but a set's members are rows of their own, so the check saw only the counter. A register did the same.

**Fix.** A key that has members may be edited as a set.

**Cost.** None.

**Tests.** The case `handheld-10`.
