# blind-3: the end of a shift missed what an earlier run had claimed at another site

**How it showed.** In 3 of 450 simulated runs in which a device moves to another home, such as seed 19062000228, units stayed on loan to a holder that no longer existed. The library had said that its shift was over and that it held nothing.
It takes a till that sells another site's item, and a restart between a claim or top-up and the arrival of its grant. `Device::move_to` always opens the device afresh. Only an operator's release would have put those units back on sale.

**Cause.** A shift ends by [cancelling its claims](../decisions/claims-that-outlive.md) at the home, the root, the stock scopes, and the other sites that *this run* has claimed from. We had noted that limit, but the app guide promises more.

**Fix.** The device keeps those other sites on its disk, and a claim leaves for one only once a sync has covered its entry. A site leaves the list when it has answered a cancellation.
Cancelling at every site would need no list, but then one site that is cut off would keep every shift in the cluster from ending.

**Cost.** A till's first claim at another site in each shift waits for one sync of its own disk. The end of a shift now waits for such a site after a restart too. A device's database has one more record, which an older one simply lacks.

**Test.** The scenes in `shifts.rs`, with the fail points `shift-forgets-earlier-runs`, `claim-outruns-its-entry` and `cancelled-site-stays-listed`, and the theme Parting.
