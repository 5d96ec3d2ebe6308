# seals-4: hosts could differ for an hour after the last forgery

**How it showed.** Seed 4215610586 at 635fd0bc ended with two hosts that differed, with the alarm on.

**Cause.** The pause between a host's mendings doubled with each, up to an hour, and was owed even when the forger had stopped or was revoked. So was the pause between liftings of a doubt.

**Fix.** Either pause ends 30 s after the last sign of a forgery. The repairs that are then left have a doubling of their own, so a difference that no copy ends still grows cheap. A device that goes on forging meets the same pauses as before. One that waits out the 30 s gets a repair each time, until it is revoked.

**Not chosen.** A pause in proportion to the last copy's time. A partition stretches that time, and the larger cost is that devices reload their shapes.

**Tests.** Those of `retention::pause`. With this change alone, that seed ran the same until the pause, and passed.
