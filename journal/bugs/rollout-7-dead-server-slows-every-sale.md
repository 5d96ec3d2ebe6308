# rollout-7: with a server down, every sale at a gateway took 3.5 or 5 s

**Found by** the test pass on rollouts.

**How it showed.** It took a site that had ever had two gateways.

**Cause.** Each new key waited out a census of its own, and before `finalize` for every member.

**Fix.** Only the first 5 s of a failure are waited out. Before `finalize`, the last server gets 200 ms.

**Test.** The case `rollout-7`.
