# failed-calls: a call that failed for the disk took effect all the same

**How it showed.** A `hand_back` failed on a full disk. `holdings` then showed 12 units, a sale of 13 was refused offline, and the 12 were gone.
The end of a shift did the same. While syncs failed, `hold`, `reserve` and `cancel` each answered `failed` and took effect. A reservation with no room dropped the lost one of its name.

**Cause.** A hand-back was a small write, then changes in memory, then one write for each group, and any of those could be the last. Only groups asked whether the last sync had failed. Holds and reservations reported a failed sync, which is tried again until it succeeds.

**Fix.** The wallet drafts a hand-back and changes nothing. All its groups and records are one write, and the wallet hears of it afterwards.
A hold or a change to a reservation is refused while syncs fail. If its own sync is the first to fail, it waits for room, as a commit does. `prepare` no longer fails once its forecasts are written.

**Not chosen.** Writing the records with the first group, and owing the rest, needs no batch of several groups. But `holdings` would again show units that are about to go.

**What is left.** A hold whose refusal cannot be saved fails, and says that a restart may find its units.

**Tests.** `failed_calls` in the device's scripted tests, and the case `failed-calls`, of which eight variants in ten failed before.
