# K63: a true vouch was refused

**Found by** the outside check, seed 26907151, and traced by the test pass on failing seeds.

**How it showed.** A server was killed just as it became `repaired`. `cluster vouch` then said that it had run on another directory, or that its directory had been changed.

**Cause.** A repair forgot the directory's earlier starts, so a witness that had missed the repaired start seemed to know a stranger. And each repair rewrote a marker and then the note that names it, so a kill between the two voided the note.

**Fix.** A server testifies to its earlier starts too, in the same list, so no format changes. A note that is in order is not rewritten, and `/status` says `repaired` only once the notes are written. `found` is no longer truncated before it is written.

**Cost.** Up to 4,096 more starts in an answer.

**Left.** The first start on a new directory may still be repaired and end unheard: `a_witness_may_miss_the_first_start_on_a_new_directory` is expected to fail.
Once, the case failed because the note in `/dev/shm` was gone. By reading, a server in another mount namespace sweeps the notes of directories that it cannot see.

**Tests.** The case `K63`, and the tests in `operator/src/cluster/disks.rs`.
