# foreign-4: a very long read never ended while its rows changed

**How it showed.** By going through the limits on a held cut, then in a unit test, and for a change of host on real processes.

**Cause.** A host held a read's cut for ten minutes at most, which at 64 kbit/s is under 5 MB, and for two minutes between pages. And a device that changed its host between two pages was answered by the new one, which did not have the cut.
If the rows had changed, the read began again. After eight tries it failed with `Changing`. No answer was wrong.

**Fix.** A read earns time with the rows that it takes: as long as they need at 2 kbit/s. A row earns that once, so reading the same rows again keeps no cut.
And a later page is asked of the host that holds the cut, as it already was for a scope that the device's server lacks. If that host is absent or late, the device's own answers.

A read still begins again if the host that holds its cut is lost, or needs the room: see [limits-16](limits-16-one-device-delays-others.md).

**Cost.** A device can keep a cut, and so the rows that were replaced since, for as long as it would take to read its scope at 2 kbit/s. For a large scope that is days. Before, it could take a new cut every ten minutes, but keep none.
An abandoned cut is kept for up to 20 minutes after a full page, unless its room is needed. If its holder has just died, a page is up to 1.5 s later.

**Tests.** `a_read_that_goes_on_keeps_its_cut_however_long_it_takes` and `a_device_cannot_keep_a_cut_by_reading_the_same_rows_again`, in `crates/sync/src/cuts/holds.rs`. The first now tells the holds of the pages that it only imagined before.
`long_reads::a_read_keeps_its_cut_when_its_device_changes_host_and_goes_on_if_that_host_dies`.
