# trust-5: a device that had enrolled twice was taken for a forgery after a restore

**How it showed.** The answer to an enrolment was lost, and the device asked again after a backup and a change to the cluster. After a restore and a shut-out of its server it was refused, outbox and all.
Without the shut-out it was served, but never renewed. It was never released.

**Cause.** The backup had only the first enrolment, and a certificate had to have exactly the recorded terms.

**Fix.** Terms that allow no more than the recorded ones count too. What a trusted issuer's certificate adds is recorded, so that the device gets onto a later roll. An enrolment takes at most 16 issuers and terms in that way.

By reading, the two enrolments may also be on both sides of a force. Servers and the roll took the row's greatest value, and the seam the forced one. Now they take the forced one, with what the other knows of the same key.

**Cost.** None that we saw.

**Tests.** `stolen_servers::a_device_whose_second_enrolment_is_lost_is_served`, and `crates/core/tests/enrolments.rs`.
