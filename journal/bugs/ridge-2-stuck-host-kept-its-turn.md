# ridge-2: one stuck host kept a returning site apart for good

**Who found it.** A model's test of the fixes of keepers, on real processes. Release 0.4.0 passes.

**How it showed.** A site's uplink returned after the logs had been pruned past it. Its first host had a hung disk, or alone had no uplink. The other two never caught up, while `show` called all three serving.

**Cause.** [The hosts skip ahead in turn](far-2-uplink-returns-for-a-moment.md), and each waited for any earlier one that it could hear.

**Fix.** A host waits only while one that is ahead gains batches of other regions, or lacks none. After a standstill of 15 timeouts it goes itself. The second host waits twice as long and the third three times, so they still go one by one.

**Cost.** If an uplink is so thin that the host ahead gains no batch in 30 s, a second host goes too, and one alone has the site.

**Left.** A host that is ahead and whose log keeps up is waited for, even if its copy never ends. Stopping it frees the others.

**Test.** The case `ridge-2`, and the scene `the_others_catch_up_while_one_host_has_no_uplink`, with the fail point `stuck-host-keeps-its-turn`. The scene `no_host_loses_its_turn_for_copying_slowly` guards the other side.
