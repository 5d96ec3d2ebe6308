# trial-5: a spare gate ignored neighbours whose role was new to it

**Found by.** A model's test of gates and desks that hear each other.

**How it showed.** A gate that was off while a role was added showed two neighbours, and admitted whom one of them had admitted.

**Cause.** It judged hints, and who may hear its own, by a topology that lacked the role.

**Fix.** As for codes, it takes the word of a badge that is newer than its topology, and checks those pages when the topology comes. So a tampered device with such a badge can hint outside its role at a gate that is behind. The scan then names it.

**Test.** `scripts/test-cases trial-5`.
