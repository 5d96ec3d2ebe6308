# far-6: a reinstated till was left out of a roll call

**Found by** a model's test of regions.

**How it showed.** A till was revoked, one of its hosts died, and the till was reinstated. When the region was lost, `give-up-region` did not wait for the till, and another site was shown a refund without its sale.

**Cause.** The roll left out whoever any lost server had last known as revoked, in this loss or an earlier one. It also compared a till's count of enrolments with the greatest of any lost server's.

**Fix.** A device is left off only if it is still revoked, and every server of this loss that may have hosted its home knew of exactly today's revocations. A till's count is compared with that of the server which showed it its last cut, or else with the least. See [the decision](../decisions/doubt-is-on-the-roll.md).

**Tests.** The case `far-6`. `a_reinstated_till_is_waited_for`, `a_till_is_waited_for_if_any_of_its_hosts_missed_its_revocation` and `one_servers_count_of_enrolments_does_not_excuse_anothers`, each with a fail point.
