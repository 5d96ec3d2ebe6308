# foreign-4: a very long read never ends while its rows change (open)

**How it showed.** By going through the limits on a held cut, and then in a unit test. It has not been run on real processes.

**Cause.** A host holds a read's cut for ten minutes at most, which at 64 kbit/s is under 5 MB. And only that host has it, so a device that changes its host between two pages loses it too.
If the rows have changed, the read then begins again. After eight tries it fails with `Changing`. No answer is wrong.

**Why it is open.** Without the limit, any device could keep a host from freeing replaced rows for good. To go on at another host, that one would need a cut that it has passed. Neither was tried.

**What to do.** Read narrower prefixes, or one page at a time with `fetch_page`.

**Test.** `a_read_that_goes_on_keeps_its_cut_however_long_it_takes`, in `crates/sync/src/cuts/holds.rs`, is expected to fail. No test shows the change of host.
