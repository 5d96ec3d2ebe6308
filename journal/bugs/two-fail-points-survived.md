# Two fail points survived their scenes, and others needed lucky seeds

**Found by** `scripts/fail-points`.

**How it showed.** The scenes of `new-item-is-unavailable` and `late-leader-is-followed` passed with their fail points on. Four other points fell only to a seed beyond the 250th of their theme.

**Cause.** Both scenes left a race to the timing of a slow link. A claim had to reach the root ahead of its item's listing, and a late leader's own offer to hand over had to come too late. Which change moved that timing was not traced.

**Fix.** The first scene now runs over quick links too. The second stays as a test, and its fail point has a new scene, which holds the offer behind the leader's heartbeats.

**Tests.** Those two, and new scenes for `revoked-device-confirms`, `witness-ignored`, `bookmark-ahead-of-piece`, `piece-has-stale-rows` and `outvoted-host-drops-rows-first`.

**What failed.** A bookmark that is one cut ahead loses nothing if that cut's row was overwritten later. An outvoted host that drops its rows replays them from its own log, unless that is pruned.
