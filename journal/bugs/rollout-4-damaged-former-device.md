# rollout-4: `salvage` passed over a damaged former device

**Found by** the test pass on upgrades.

**How it showed.** It said that nothing was damaged, and a restore then lost the sales from before the move.

**Cause.** It looked only at the top folder.

**Fix.** It salvages each former device too.

**Tests.** The case `rollout-4`.
