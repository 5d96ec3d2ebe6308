# trust-4: a shut-out server's key lent a lost edition to a stolen device

This was left of [security-11](security-11-removed-server.md).

**How it showed.** A restore lost a device's enrolment, and an edition of its role that had been replaced before it enrolled. With a certificate that said it had enrolled earlier, the device wrote under that edition.

**Cause.** A certificate says which edition its device enrolled under, and from where on [lost ones](uploads-12-edition-lost-twice.md) count. The roll vouched only for the first.

**Fix.** It vouches for both, so a badge has both.

**Cost.** The encoding of badges changes, and a code is 3 to 5 characters longer.

**Test.** `stolen_servers::it_lends_no_lost_edition_to_a_device_whose_enrolment_is_lost_too`.
