# fresh-1: under steady writes, a host that had restarted kept a forged row

**How it showed.** Found by attacking the fix of [second-1](second-1-forgery-under-load.md), and shown by a scene. The odd host met the other group while the third was away, and restarted before that one was back.
Its gate still showed the forged row 20 s later, in three of six timings. In the others, two hosts happened to be at one cut.

**Cause.** A host polled the others only if it had counted a forgery or a difference since it started. Under steady writes it counts no difference, and its checkpoint was past the forgery.

**Fix.** It also polls while a scope is in doubt, which is a row and so outlasts a start.

**Cost.** None worth measuring.

**Test.** The scene `so_it_does_although_its_host_restarts_before_it_is_outvoted`, with the fail point `restarted-host-is-never-outvoted`.
