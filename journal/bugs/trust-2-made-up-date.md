# trust-2: a shut-out server's key made an expired device good again

This was left of [security-11](security-11-removed-server.md).

**How it showed.** With that key and an expired handheld's own, a certificate with any date was served. A member then renewed it and kept a date in the future, so it never expired.

**Cause.** A certificate's date was its issuer's word alone.

**Fix.** An enrolment has the latest date that a server has certified. It is recorded at each renewal, and again when a device shows a later one from an issuer that counts. A shut-out issuer's certificate counts from that date at the latest,
and is not renewed while its own is in the future. The roll has the day of that date too, since a restore may lose the enrolment.

**Cost.** The encodings of enrolments and of the roll change. The roll takes 13 bytes for each device in place of 10. Each renewal takes a decision of the home's seam: ten a year for each device. A renewal does not wait for that. If the record is lost, and that server is shut out before the device calls again,
the device counts from its renewal before. So it can expire early. Its outbox is merged all the same, and `reinstate` mends it.

**Tests.** In `stolen_servers::`, `it_makes_no_expired_device_good_again`, the same `_whose_enrolment_is_lost`, and `a_renewal_does_not_keep_a_date_that_it_has_made_up`. For the honest, `a_device_that_it_has_renewed_counts_from_that_renewal`.
