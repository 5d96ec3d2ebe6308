# rollout-1: a moved till lost its earlier sales once servers had moved too

**Found by** the test pass on upgrades.

**How it showed.** It was away while servers changed, and came back with a new token. After a restore its sales from before the move never came, and `sync` never ended.

**Cause.** Only the new device got the token's addresses.

**Fix.** Its former selves get them as they open.

**Tests.** The case `rollout-1`.
