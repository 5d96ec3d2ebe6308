# recovery-3: a forced keeper went on selling twice after it had healed

**How it showed.** The root or a stock scope was forced while its old voters were only cut off. Each epoch dealt the same units to another site. After the healing both sites sold them: 552 of 400.

**Cause.** The audit listed those units as out twice, but only units that a forced *site* had lent caused slices to be gathered.

**Fix.** A slice that has a unit which is out twice is gathered, and is dealt no more until that ends. And whenever an audit finds more such units, the item's idle rights are recalled, since two tills may already hold one unit.
A till that is offline, or holds a unit firmly, can still sell it. That is the risk which forcing accepts, and the alarm names the unit.

**Cost.** One recall of the whole item after such a healing. A site whose sold units are out twice sends its claims to the keeper until one of the sales is refunded.

**Tests.** `forced_tests::units_that_each_epoch_dealt_to_another_site_can_be_sold_only_once_after_the_healing` in `escrow`, and the simulator's new theme, Usurping.
