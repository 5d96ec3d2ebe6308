# Saying "sold out" of a best-seller, truthfully

**Problem.** A best-seller's refunds are resold at once, so one of its loans is always open, and its books never show every unit sold. The seam said
"held by others" for ever, and tills went on offering it. In `peak.toml` one item of the root takes 60% of all lines and lasts 10 s. For the next 30 s, seven sales in ten were refused.

**Options.**

1. *Count a unit granted to a waiting customer as sold.* Built, and [taken back](changes-taken-back.md): the unit can come back unsold.
2. *Hold refunds back* until the open loans have closed. Reasoned about. The seam would say "sold out" while it knew of a refunded unit.
3. *Answer from the recent past:* "it was sold out a second ago". Reasoned about. True once, but perhaps not while this customer waited.
4. *Find out afterwards.* When nothing is out but loans to waiting customers, the seam puts those on [trial](../crates/core/src/rights/sellout.rs). If all close with nothing handed back, the item
   was sold out until the next refund. A customer waits at its own server's desk until a cut says that of a moment after it asked. It costs the seam no message.

**Choice: 4,** with two changes that keep the end short:

- A refund of a *closed* loan is taken by the lender at once. It used to go to the holder's home and back, which is two more decisions and two more trips over the backbone.
- A till's share is reckoned from the most loans that the item ever had. A recall used to close them all, so the next few tills were lent the last units "for later", and were recalled again.

**Measured.** `peak.toml` on 8 machines of 8 cores, before and after side by side, one run each.

| | before | after |
| --- | ---: | ---: |
| false refusals | 25.1% | 1.19% |
| edits a second | 12,468 | 16,539 |
| refused as held by others | 96,636 | 3,711 |

**What it costs.** Such a refusal takes one or two trips to the seam, instead of none. If a holder goes silent between its grant and its sale, desks give up after a second and say "held by others".
Seats are left out, since a rush's losers must hear within 100 ms.

**A floor under the figure.** A refusal is counted as false if some unit was unsold throughout the next 5 s, and just after a sell-out some refund is always on its way to a new owner.
So even a true "sold out" counts, once for each till. With 2,700 tills that is 0.8% of the sales of `peak.toml` for each such item.
