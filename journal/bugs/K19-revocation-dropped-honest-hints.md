# Revoking a gate let its guests in again

**Found by** [the attack on hints](../runs/attacking-hints-and-the-box-office.md).

**How it showed.** After a revocation on site, a ticket that the revoked gate had admitted got in at its neighbour.

**Cause.** The mesh dropped all of a revoked author's pages, and in the dark they were the only record.

**Fix.** Pages that a device has stay until a server tells it of the revocation. It takes no new ones. So what a thief hinted before the revocation stands until the uplink is back.
Keeping them longer was rejected: nothing could then undo a thief's voids for a day. So an entry that the revoked gate never uploaded stops counting when the uplink returns.

**Test.** `scripts/test-cases K19`. The scene `a_revocation_reaches_every_role_and_drops_its_devices_hints_for_good` checks both steps.
