# Giving a region up: freeze its stock, and hold only the tills that saw its end

## The problem

The first `give-up-region` relied on hearing every till that might have sold. A drill sold a seat twice in four runs of four, by tills that were on no list: one revoked in the outage, one enrolled in the last moments, one put back to a copy. So the command came to need its flag always. An interrupted run left every site stopped, a gateway could never be heard, and neither could a till whose site had one host outside the region.

## Stock: what the lost decisions can have lent

Other regions hear of a region only through batches, and a voter takes no entry without its causes. So only the region's own seams have lost decisions, and only its own tills can have seen them.

| the surviving books show a unit | the lost seam may have | so it is frozen |
| --- | --- | --- |
| free, also in a listing with no row yet | lent it | at the item's first load, which a pass brings about |
| in a notice, from any region | taken that, and lent it | at the same load |
| on a loan, to a till of any region | taken its return, and lent it again | when it comes back |

| option | result |
| --- | --- |
| A restore's way: end every slice, and move the loans to the keeper | It needs every seam stopped. |
| Freeze whatever reaches a lost seam, for ever | A keeper with nothing free gathers its slices, so every other site's stock would freeze. |
| Keep frozen units in a site's slice | Reports, `release`, audits and "sold out" would each need to learn of that. |
| The site gives them back, in a notice that says "frozen" | Chosen. Only keepers have frozen units, as before, and the site is dealt fresh ones at once. |

The force writes the fact in its own group, so no forced epoch exists without it. It waits until every member has stopped sending to the region, and its cut has all that they hold. Otherwise a region that is only cut off could take a later notice too.

## Causes: who must wait

| option | result |
| --- | --- |
| Keep the lost servers as hosts until every till is heard at its far host | The first design. All the region's tills wait, and a gateway or a straddling site is never heard. |
| Merge late groups at once, and hide only the region's scopes | They also edit the root and other sites. |
| Merge all that is parked under a doubt | Every site pauses for the whole outage's backlog. |
| Hand over at once. Hosts park the tills that have started over, and all sites pause only up to the last group that each had offered to a host | Chosen. In a scene with 20,000 parked sales, the pause ends before 5,000 are merged. If no till saw a lost cut, there is none. |

The steps are versions of one root row, which the servers write, so the command may die at any time. This removed an order, the state of a member that is shut out, the far host's own way of starting a till over, and the command's doubt and forces.

A list must not be wrong in either direction. A till revoked long ago must not be waited for, and one revoked in the outage must. So each server keeps one root row with the revocations and the count of enrolments that it knows, and the roll goes by the lost servers' last rows.

## On real processes

One run, on a crowded machine, so the times are rough. Twelve servers lost the region of a site and of the stock scope that kept 20,000 dealt items. Four tills had 2,000 sales that only the region had, and 20,000 parked.

| after the command began | |
| --- | --- |
| both seams had leaders | 6.5 s |
| all 1,340,000 units were frozen | under 21 s |
| the four tills were synced, with all 22,000 sales in the books | 34 s |
| the longest that a sale and `sync` took at another site | 1.3 s |

## Wrong guesses

- That a till which calls is heard within seconds. In that run three were still parking their outboxes again after 20 s, and were listed as not having called. The list now tells the two apart.
- That parking a group twice is a waste. A run that was parked before its till started over does not know that an earlier run is to come, so the late copy replaces it.
- That a till's earlier runs count as saved when it opens. They do only after its first sync, so a restarted till named too early a group, and the pause could end too soon. A fail point that survived its scene showed that.
- That seeds would soon catch a missing freeze. Four fail points took 70 to 185 seeds and one survived 300, since a double sale needs the seller to stay away. Each now has a scene.

## Limits

The pause grows with what only the region had, as when it was cut off with its tills for long. A till that restarted in the outage counts all that it had then saved. Operators' changes in the lost history stay lost, and a late group that goes into quarantine does not prolong the pause.
