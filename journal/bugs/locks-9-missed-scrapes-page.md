# locks-9: missed scrapes paged for an old failure

**Found by** the test pass over the fixes of keys, tokens and roles.

**How it showed.** After four missed scrapes, a disk failure of three hours before paged again.

**Cause.** The samples were the same as those of a server that restarts and fails again, which must page.

**Fix.** Servers export `seamline_counters_epoch`, which changes whenever their counters begin again. Each such rule stays quiet if the counter and the epoch are as before the gap.

**Cost.** A server of an older release, or a gap of over a day, still pages.

**Tests.** The case `locks-9`, which now has that series, and checks that a restart or a rise in the gap still pages.
