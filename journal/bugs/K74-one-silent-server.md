# K74: one silent server holds up a device that has lost something (open)

**Found by** a reading of the manual's limits.

**How it shows.** A salvaged till's uploads, a restored gateway's start, a restored till's `confirm`, and a device whose cut was lost all wait for every host. An end of shift waits for the keepers of the items that were claimed, and after a crash for every stock scope.

**Cause.** In the first four the device has forgotten, or cannot place, something that the silent server may alone know of.

**What was looked at.** Only the end of a shift was changed.

- *Do without one host.* The fail point `salvage-asks-one-host` shows what an unheard host can cost: a stand-in replaces a group that had a receipt. All servers but any one might do, since a receipt is on two disks. But the second may have the group only in its log, unmerged, so the canvass would have to ask about logs.
- *Cancel only at the stock scopes that the till has claimed from,* as for other sites. A claim names the root, and servers find the item's keeper, so the till must read the items' listings. [That was built](../decisions/one-silent-region.md).

- *End a shift without a seam that is down.* That seam may have committed a grant which it will emit on its return, so promise 53 needs somebody to hand that back in the till's place. The till would have to write which rights it still means to sell, and its home release all others. A mistake there oversells, while the wait costs no sale: the hand-backs have their receipts, and the next shift can begin. It was not built.
- *Remember the claimed items across a crash.* A till that sells the tour's items claims from every keeper within minutes, so it would wait all the same.

**Test.** The case `K74` is expected to fail. It covers the salvaged till only.
