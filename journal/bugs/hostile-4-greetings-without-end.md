# hostile-4: one connection could make a server remember runs without end

**How it showed.** Found by reading. It was not run to exhaustion.

**The cause.** A server remembers what each run has uploaded on a connection. A greeting names few runs, which bounded that, until `MoreRuns` let a device greet again with new ones for as long as it likes.

**The fix.** A greeting makes it forget the runs that are not named. For those it is as if the device had called again, so it costs nothing.
Since [lostcut-1](lostcut-1-unchecked-versions.md), a server keeps only the last group of each run that the latest greeting names.

**Test.** `uploads::tests::a_device_that_greets_again_and_again_is_remembered_only_for_the_runs_that_it_names`.
