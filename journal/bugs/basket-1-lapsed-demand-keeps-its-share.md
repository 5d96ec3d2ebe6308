# basket-1: a prepared till got nothing, for good, beside one whose demand had passed

**How it showed.** With no fault, a till sold two orders of 400 out of 1,000, and stocked up on 160 more. Another then prepared for 30 an hour, and was given none.
That much is the sharing rule, which goes by rate of sale, and the 40 that were free were the reserve. But four minutes later it still had none, although the first till had wanted none for over two.

**Cause.** There were two. A seam goes by a till's last top-up, and a till that has enough sends none, so its rate never faded there. And a demand that fell was no cause for units to move, so nothing was trimmed even if the seam did hear.
A forecast that was withdrawn kept its share in the same way.

**Fix.** A till whose demand comes from its customers looks at it again every five minutes, and tells the seam once the rate is under a quarter of what it last said. Such a lapse is a cause.
So is each other till's next top-up, since a till that is short asks only twice a minute, and nobody is trimmed for one that is not asking. A rate can be quartered only so often, so units still come to rest.

**What stays.** For five minutes or so after large orders, their till counts as a fast seller, and a slow one's share of a scarce item can be nothing. It still sells while it is online.

**Cost.** A few more top-ups for each item that a till stops selling, and the trims that follow.

**Tests.** The scenes `a_till_is_stocked_once_anothers_large_orders_are_long_past` and `a_till_is_stocked_once_anothers_forecast_is_withdrawn`, with the fail points `lapsed-demand-is-never-told` and `lapsed-demand-moves-nothing`.

## How long units move

In the outside run of [pages-1](pages-1-keys-sent-with-every-page.md), unsold units moved until 400 s after trade had stopped. With `5dd6ef9` the last movement that was seen came within 140 s. This fix is the cause.
In the record, tills were trimmed to nothing and others then took their units, most of all from 300 s after trade, when tills look again.

The scene `units_come_to_rest_once_every_demand_has_lapsed` has six tills whose customers have gone, and two that have prepared for 60 each.

| the site's own item | last movement | the six | the two |
| --- | --- | --- | --- |
| with this fix taken out | 4 s | 97 | 1 each |
| with it | 750 s | 0 | 50 each |

It ends, and takes nothing from customers. A till that has had n customers wants none after 300 ln(n / 1.5) seconds, and says so within 300 more: half an hour in all for one that had a customer each second.
Its rate can be quartered only a few times before then, and each lapse is a cause once for each till. So two stock reports can differ in who holds what for that long after the last sale, though not in what is sold.

A restart undid this fix: [churn-1](churn-1-demand-outlives-restart.md).
