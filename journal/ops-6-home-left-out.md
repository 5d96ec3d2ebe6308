# ops-6: commands succeeded by leaving out a device's home

**How it showed.** While no host of a site served, `accept` of one of its devices said "Merged 0 groups", `release` said "Released 0 units", and `quarantine` said that nothing was there. `revoke till-1` revoked the `till-1` of another site. Each exited with 0, after one line on standard error.

**Cause.** They asked the homes that were served, and took that for all.

**Fix.** If a device's home is known, they ask just that, and fail if it does not answer. If it is not, they fail when they have found nothing and a home is left out. A name is refused while a home is left out, and the error gives the id.

**Cost.** While any site is out of reach, devices must be given by id.

**Test.** `procedures::no_command_succeeds_by_leaving_out_a_devices_home`.
