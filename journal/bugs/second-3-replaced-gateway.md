# second-3: a replaced gateway said 200 to a withdrawal that lost history took

**Found by** the test pass over the last fixes of tills, the gateway and imports.

**How it showed.** The first gateway brought its answer back, and then lost its disk.

**Cause.** Only that disk knew that history was lost.

**Fix.** Every gateway keeps a memo of each change that a seam has confirmed to it. With no memo, the repeat of a change that was first tried at format 35 asks the seam again. If no loss is known and the seam gives no answer, the stored answer stands, since a key must have one while seams are down.

**Cost.** A memo for each change to stock. A new disk's repeat can wait 10 s for a seam that is down.

**Test.** The case `second-3`.
