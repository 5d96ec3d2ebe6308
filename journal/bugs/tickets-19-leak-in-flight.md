# tickets-19: the lab took units that were on their way back for leaked

**How it showed.** One run of `double-faults.toml` in eight, on a busy machine, broke `no_leak` with 3 units. Both stock reports had a live till holding 23 of an item, and both its `holdings` had only the lowest 20. That is just what a trim leaves.

**Cause.** Top-ups and trims go on for some seconds after traffic stops: in 11 of 12 later runs, rights moved during the final reads. The lab asked for the second stock report 9 ms after the till's first `holdings`.
A hand-back that was committed before that, and reached the reader's server after it, was in none of the four reads. The record does not show the hand-back itself, so this is inferred.

**Fix.** Between the two rounds the fleet comes to rest again, exactly as it does before the first. The rule, the workload and the limits are unchanged. A unit that nobody can sell is still in none of the reads, and a hand-back that never arrives now fails the run as not drained.

**Cost.** About half a second in each small run.

**Test.** None shows the race on demand. Twelve runs passed afterwards, which at that rate says little.
