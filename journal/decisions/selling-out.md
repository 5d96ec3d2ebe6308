# Saying "sold out" of a best-seller, truthfully

*The last units have since been [removed](three-answers.md).*

**Problem.** A best-seller's refunds are resold at once, so one of its loans is always open, and its books never show every unit sold. The seam said
"held by others" for ever, and tills went on offering it. In `peak.toml` one item of the root takes 60% of all lines and lasts 10 s. For the next 30 s, seven sales in ten were refused.

**Options.**

1. *Count a unit granted to a waiting customer as sold.* Built, and [taken back](changes-taken-back.md): the unit can come back unsold.
2. *Hold refunds back* until the open loans have closed. Reasoned about. The seam would say "sold out" while it knew of a refunded unit.
3. *Answer from the recent past:* "it was sold out a second ago". Reasoned about. True once, but perhaps not while this customer waited.
4. *Put the open loans on trial.* Built. When nothing is out but loans to waiting customers, and all of those close with nothing handed back, the item was sold out until the next refund.
   That cured `peak.toml`. But with 18,000 devices some 40 refunded units are always in flight, and one of them always came back, from a basket whose other line was refused. The best-seller was held by others for 45 s.
5. *Follow the last units by age.* A unit that is handed back keeps its age. A customer waits at its own server's desk until a cut shows that every
   unit which was on sale when it asked has a sale. It costs the seam no message.

**Choice: 5.** "Sold out" then means what it says of every unit that the customer could have had. Only a refund made since can bring one back, as it always could. Two more changes keep the end short:

- A refund of a *closed* loan is taken by the lender at once. It used to go to the holder's home and back, which is two more decisions and two more trips over the backbone.
- A till's share is reckoned from the most loans that the item ever had. A recall used to close them all, so the next few tills were lent the last units "for later", and were recalled again.

**Measured.** `peak.toml` on 8 machines of 8 cores, before and with option 4, side by side, one run each.

| | before | after |
| --- | ---: | ---: |
| false refusals | 25.1% | 1.19% |
| edits a second | 12,468 | 16,539 |
| refused as held by others | 96,636 | 3,711 |

With option 5 the same workload had 0.92%, and 0 on another seed. The policy's [model](grant-policy.md) gives the same fill within a point, and a tenth as many waits for a recall.

**What it costs.** Such a refusal takes as long as the slowest of those sales, instead of no time. If a holder goes silent between its grant and its sale, desks give up after a second and say "held by others".
Seats are left out, since a rush's losers must hear within 100 ms.

**A floor under the figure.** A refusal is counted as false if some unit was unsold throughout the next 5 s, and just after a sell-out some refund is always on its way to a new owner.
So even a true "sold out" counts, once for each till. With 2,700 tills that is 0.8% of the sales of `peak.toml` for each such item.

**A unit that was taken for sold.** Seed 6000001509 refused a customer as "sold out" while one unit had never been sold. A site had been forced a second before, which we suspected, and which had nothing to do with it.
A till had been lent two units. It handed one back, and then sold the other, which closed the loan. Both returns came into one cut, and the leader took them in the order of their keys, which ended in a hash.
So it closed the loan first, struck both units off as sold, and then took the one that came back for a new refund. No unit could be sold twice by that, but those who were waiting got a wrong answer.

Now the key of a closing return sorts after its grant's others. Having the closing name all that was ever handed back would not depend on order, but a server checks that a return frees just what its group
hands back. Scanning for a grant's other returns would cost every sale a seek. Both were only reasoned about. Other changes had already moved the seed off this path, so a test of the leader guards it.
