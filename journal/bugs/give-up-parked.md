# give-up-parked: hosts that were well were called silent

**How it showed.** While `give-up-region` waited for devices, `erase`, `export` and `archive` failed, as they must. But they called the new hosts silent, and advised starting them with an empty disk.

**Cause.** A census blamed a home's hosts for any parked group, unless its far host was silent. That was written for a region that is down. After a give-up the far hosts are the hosts, and hold the groups back on purpose.

**Fix.** The census has a reason of its own for that, `Parked`, with its own remedy. It also covers the moments after a region's return. A first fix only added a sentence to the wrong advice.

**What is left.** A program of format 35 cannot read that reason, and is still told that those hosts are silent.

**Test.** The case `give-up-parked`.
