# K33: a code from on site undid a later `reinstate`

**Found by** the review of known bugs and limits.

**How it showed.** `reinstate` said "Done." while the gate that had the code was offline. When the gate came back, the till was barred.

**Cause.** A reinstatement answers only the revocations that its server has, and `revoke --on-site` left no record.

**Fix.** The directory lists each code's device and number in `revoked-on-site`, which a restore copies. `reinstate` signs those again, has them agreed, and then answers them.

A code from another copy of the directory still takes effect when it arrives. That is the safe side: whoever reinstated the device did not know of it.

**Tests.** The case `K33`.
