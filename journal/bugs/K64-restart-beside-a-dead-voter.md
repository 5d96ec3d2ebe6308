# K64: with one voter dead, a restart of another stops the seam (open)

**Found by** the attack `dead_voter_and_restart`.

**Cause.** A voter cannot tell its disk from an old one, and only the dead voter may know what it promised.

**The attempt.** A server vouched for itself whenever its files, its boot and its note in `/dev/shm` raised no doubt. The case `K64` then passed.
But servers 1 and 2 sold a seat while 3 was cut off, 1 died, and 2 was restarted from a snapshot that had its note too. With no operator's step, the seat was sold twice. Without the change it was not. So it was taken out.

**Test.** The case `K64` is expected to fail.
