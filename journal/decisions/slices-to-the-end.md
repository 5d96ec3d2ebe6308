# Sites sell their slices to the end

**The problem.** A best-seller's last two seconds all crossed the backbone. `limits-best-seller.toml` had 555 to 785 far claims against a limit of 200, and at full size they were 6% of all sales in the first 20 s.
The lab does not see which seam has lent a unit. So a *far claim* there is a confirmed sale that claimed, and whose answer took 112 ms or more. On a starved machine near claims count too.

**The floor.** The item sells 520 a second at twelve sites, eight of them far from its keeper. If the last deal comes a second before the end, a site's need is off by about 7 units, and the far sites that fall short lack about 22 in all.
Some 140 units are refunded and sold again after the end, and about 60 of those go to far sites. So the floor is about 80.

## Where the far claims came from

The study had halved them by gathering at 0.5 s. The other half was the keeper's own reserve: a second of the whole fleet's sales, of which it never dealt the last half.

[A scene](../../testing/sim/src/scenes/best_sellers.rs) sells such an item on the production state machines, and counts exactly the units that the keeper lent to far tills. These are its counts up to just after the end, with one seed each.

| gathering at; the keeper's least reserve | 12 sites, 3 regions, 520 a second | 40 sites, 10 regions, 1,000 a second | 40 sites, 4 regions, 40 a second |
| --- | ---: | ---: | ---: |
| 2 s; 1 s, as it was | 536 | 1,283 | 76 |
| 0.5 s; 1 s | 300 | | |
| 0.5 s; 0.2 s | | 188 | 23 |
| 0.5 s; 0.1 s | 53 | 244 | 29 |
| only for a customer; 0.1 s | 44 | 166 | 26 |
| only for a customer; none | 39 | | |

Units that were unsold at the first refusal did not grow with that: 23 before and 6 to 34 after at twelve sites, and 86 before and 72 to 110 after at forty. They were on their way to customers.

A customer who finds the keeper empty has the slices gathered anyway, and waits for that. So a late gathering refuses nobody.

## The last deal came too early

With gathering at 0.25 s and a reserve of 0.15 s, the lab still counted 361. Four sites ran out half a second before the others. A site reports, and the keeper deals, four times a second, so the keeper's counts were about a third of a second old. And with a tenth in reserve it deals only each time that the stock has fallen to a third.

| the scene at twelve sites, with slower servers; each figure is one seed | stock for 4 s | for 7 s |
| --- | ---: | ---: |
| 0.25 s; 0.15 s | 30; 62; 39 | 19; 63 |
| and sharing up to four times as often in the last 3 s | 64; 48; 45 | |
| and no reserve by time, and gathering only for a customer | 41; 31; 33 | 19; 40 |
| **and a fifth in reserve** | | **32; 17** |
| a fifth in reserve alone | | 43; 51 |
| believing busy tills' rates in full, and not counting their customers twice | 48; 65; 44 | |

Those differences are mostly noise, and no step gains much alone. **We chose the bold row, but still gather at 0.25 s.** Without that, a test's last customer for five units had to wait for the gathering. The fifth applies only to an item's last five seconds, so until then the reserve is as it was, and offline tills have as much.

| `limits-best-seller.toml`, one run each | far claims | false refusals, % | tap to gate, p99, ms | starved, % |
| --- | ---: | ---: | ---: | ---: |
| 0.5.0 | 773 | 0 | 274 | 17 |
| 0.25 s; 0.15 s | 361 | 0.17 | 272 | 23 |
| the bold row | 79 | 0.09 | 163 | 12 |
| **as chosen** | **93** | 0.30 | 188 | 12 |
| as chosen, with seed 812 | **110** | 0 | 193 | 10 |

Two more runs, of other variants, counted 772 and 614 while the machine was so full that most near claims took 112 ms too. They say nothing of the design. Nor do the times of `best-sellers.toml` on the chosen one, in which held sales were slow too. Its false refusals were 0.1%, against none.

**False refusals were above none in three runs of four,** though under the limit of 1%. In the one that we read, they all came in trade's last half second, after which nobody can buy a refund. The others were not traced.

## Wrong guesses

- **That the keeper should age each site's count by its rate.** That gave 55 against 44.
- **That forty sites would need an earlier gathering than twelve.** They do not.
- **That forty sites cause false refusals.** `workloads/best-sellers.toml` has forty, and several items that run out. It had none on 0.5.0.

## What stands in the way

**False refusals at full size are not mended.** On 0.5.0 they were 2.1% in trade and 3.7% in the rush, and the idle ones were 0.04% and none. Four fifths of those in trade were of one item, in the 16 s after it ran out. It then sold 60 to 330 returned units a second.
A refusal is false if some unit is unsold at every moment of the next 5 s. With `r` returns a second that each lie for `d`, that is so [unless `r·d` is under about 4](sold-out-by-a-lease.md#options). At 160 a second that needs 25 ms, and a receipt and a near claim take 54.
We reckon that selling a refund at its own site, in half the time, would leave about 1.5%. It was not built.

The tour's seats are still claimed from their keeper. At full size they are most of the 0.5 to 1% of far claims in calm trade.
