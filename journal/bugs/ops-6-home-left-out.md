# ops-6: commands succeeded by leaving out a device's home

**How it showed.** While no host of a site served, `accept` of one of its devices said "Merged 0 groups", `release` said "Released 0 units", and `quarantine` said that nothing was there. `revoke till-1` revoked the `till-1` of another site. Each exited with 0, after one line on standard error.
In the first second of such an outage, `revoke` of any device waited 30 s for that site's list of devices, and failed.

**Cause.** They asked the homes that were served, and took that for all.

**Fix.** A home whose hosts fall silent while they are being called is left out like one that was silent before. If a device's home is known, they ask just that, and fail if it does not answer. If it is not, they fail when they have found nothing and a home is left out. `token` notes each name and its home in the directory. A name is refused if a home that is left out has it too, and the error gives the id.

We first refused every name while any home was left out. That got in the way of a revocation in a partition, which is when one is most urgent.

**Cost.** `quarantine` now reads the list of devices even if it has nothing to show. A line in `names` for each token.

**Test.** `procedures::no_command_succeeds_by_leaving_out_a_devices_home`.

**Still open.** A namesake whose token came from another copy of the directory is not known while its home is out of reach, so `revoke NAME` revokes the other device. A site enrols with no uplink, so nothing outside it can know its names.
Refusing every name then does close this, and we built that a second time. But a site with no uplink is ordinary, and the runbook's first step for any stolen till then failed, as did our own test of a revocation in a partition. We took it out again.
An id is always safe, and `reinstate` undoes the mistake. `a_name_is_refused_while_a_home_is_out_of_reach_whatever_directory_has_made_the_tokens` is expected to fail.

**Ending.** Commands take `SITE/NAME`, which means one device wherever the others are. While a home is out of reach, every bare name is refused, with the full name to give.
A first fix took the name if this directory had made every token in reach. That guessed wrong when all of a second directory's devices were out of reach.
