# orders-3: a reinstatement lifted a revocation that it had not seen

**How it showed.** A till was revoked at a site with no uplink. In the same outage, the other side revoked it too, and then reinstated it. Once the two were in touch, the till was in good standing everywhere.

**Cause.** [A signed revocation](../decisions/signed-revocations.md) was numbered by its date, and the rulings kept only the highest number that they had taken in. Every lower one counted as answered.

**Fix.** The rulings keep the number of each signed revocation that they have taken in, as an observed-remove set does. Any other holds, whatever its number. The same question, `has_revocation`, now decides for a server's rows, an overruled placement and `cluster.toml`.
A number is the highest that its signer knows plus a random step of up to a million, so no clock plays a part. Two sides sign the same number with a chance of one in a million.

**Cost.** About 14 bytes of the placement for each revocation, in place of each revoked device. The encoding is the same, and a cluster at format 33 still has one count for each device.

**Test.** `revoking_in_outages::it_is_not_answered_by_the_reinstatement_of_a_later_one_from_the_other_side`.
