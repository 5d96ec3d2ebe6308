# ops-6: commands succeeded by leaving out a device's home

**How it showed.** While no host of a site served, `accept` of one of its devices said "Merged 0 groups", `release` said "Released 0 units", and `quarantine` said that nothing was there. `revoke till-1` revoked the `till-1` of another site. Each exited with 0, after one line on standard error.
In the first second of such an outage, `revoke` of any device waited 30 s for that site's list of devices, and failed.

**Cause.** They asked the homes that were served, and took that for all.

**Fix.** A home whose hosts fall silent while they are being called is left out like one that was silent before. If a device's home is known, they ask just that, and fail if it does not answer. If it is not, they fail when they have found nothing and a home is left out. A name is refused while any home is left out, and the error gives the id.

For a while `token` noted each name in the directory, and only a name that was noted for such a home was refused, so as not to hinder a revocation in a partition. But another copy of the directory knows other names, and `revoke` then still revoked the wrong till.
A site enrols with no uplink, so nothing outside it can know its names.

**Cost.** `quarantine` now reads the list of devices even if it has nothing to show. While a site is out of reach, a command that is given a name fails after two seconds, and must be repeated with the id. That includes an urgent `revoke`, and any script that uses names.

**Tests.** In `procedures::`, `no_command_succeeds_by_leaving_out_a_devices_home` and `a_name_is_refused_while_a_home_is_out_of_reach_whatever_directory_has_made_the_tokens`.
