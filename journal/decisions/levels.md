# Levels: one rule shares stock among tills and sites

**Problem.** Whoever asked first got a whole forecast. Once stock was short, the root gathered every slice, long before the end, and every claim then crossed the backbone. A till that was given short measure rested for 15 s or more.
`offline.toml` had a fill of 84 to 85% on seeds 21084 and 18881. [Two](rations.md) [attempts](grant-policy.md#first-come-most-served) to even things out lost on real processes, because they recalled what the backlog's tills had asked to `hold`.

**Choice.** [One rule](../../crates/escrow/README.md) at both steps, and holds that are firm (`020a753`). Its shape and its fractions come from a model with no load. We did not tune them.

## On real processes

One run each, on 16 cores of a machine that other work kept full, with disks in memory. **Every run was starved** (`server_starved_share` of 0.11 to 0.47), so latencies say little, and CPU is rough.
The worlds are those of `scripts/draw-workload`, with half the devices, actions and duration, three tenths of the stock, at most 60,000 items, and no rush or server fault.
*Before* is `04e259e`. *After* also has [the three answers](three-answers.md), and the first step of the server's split into threads; worlds 7103 and 7104 have all of that split.

| before → after | world 3 | world 7101 | world 7103 | world 7104 |
| --- | ---: | ---: | ---: | ---: |
| `due_fill` | 35% → 81% | 30% → 55% | 66% → 87% | 76% → 94% |
| `due_refused` | 2.67% → 2.97% | 4.64% → 5.62% | 0.46% → 0.25% | 3.43% → 0.39% |
| `idle_refusals` | 0.01% → 0.00% | 0.05% → 0.01% | 0.00% → 0.00% | 1.14% → 0.00% |
| `passed_over_p99_ms` | 1,427 → 1,186 | 2,891 → 734 | 1,619 → 349 | 10,699 → 1,197 |
| sales that had to claim | 77% → 54% | 87% → 67% | 49% → 33% | 45% → 31% |
| sales confirmed | 15,233 → 12,504 | 11,952 → 10,092 | 33,823 → 31,404 | 39,477 → 38,279 |
| the servers' cores | 1.87 → 1.99 | 2.73 → 2.44 | 2.20 → 2.13 | 2.68 → 2.46 |
| their CPU for a sale, ms | 5.9 → 7.8 | 11.3 → 11.9 | 3.2 → 3.3 | 3.3 → 3.1 |

**`due_refused` in world 7101, and the CPU for a sale in three worlds of four, are misses.** With the three answers alone and the old policy, worlds 3 and 7101 had a `due_refused` of 3.13 and 5.15%, and 6.3 and 11.0 ms for a sale.

| `offline.toml`, whole, with all 324,720 sales of its backlog made | seed 21084 | 18881 | 7301 |
| --- | ---: | ---: | ---: |
| `due_fill` | 99.5% | 100% | 100% |
| `idle_refusals` | 0.04% | 0.04% | 0.02% |

An earlier run of seed 18881 had the same fill, but `idle_refusals` of 6.4%. It was starved for 47% of its time: receipts took tens of seconds, and sales stayed pending.
All three runs in the table missed `tap_to_gate_p99_ms`, at 0.7 to 1.8 s against 0.5.

## What was tried

**Standing orders, pushed.** The design began with orders that stand at the leader, which lends whenever a till's share has grown. Reasoned about, and not built: it lends to tills that have gone, and to lives that have been wiped, whose units nobody
can then sell. So a till is lent nothing unless it has just asked, and one that is short asks again now and then.

**How long a top-up waits.** At first 1.5 s, so that a deal to the site could still fill it. World 3 then had `idle_refusals` of 2.0 and 3.4% in two runs, against 0.1% with the same answers and the old policy. With 0.5 s it had none in two runs.
We think that grants reached tills just after they were cut off, and after the lab had asked what was stranded with them. The same build also sent fewer reports, and was less starved, so that is not proved.

**Trims as rows.** A recall rewrites the right, which costs a decision and takes the whole loan. A trim needs neither order nor durability, so it is a message. Reasoned about only.

**The first deal.** It used to need four units for each site. With one, the single-line sales of world 3's cold items that waited for the root fell from 183 of 592 to 54 of 620.

**Leaving an item's end and its refunds at the sites** (`49dbba2`, taken out in `2c60f05`). Nothing is gathered. Sites report each of their last units, and only trims bring idle ones back to the root. It was to stay only if it beat gathering on the first two rows.

| world 3 | gathering | at the sites |
| --- | ---: | ---: |
| `passed_over_p99_ms` | 1,186 | 1,124 |
| `idle_refusals` | 0 | 0.004% |
| `due_refused` | 3.0% | 3.6% |
| `due_fill` | 81% | 76% |
| single-line resales of an item's last units that waited over 105 ms | 291 of 296 | 182 of 281 |
| customers turned away from a shelf | 15,800 | 25,900 |
| the servers' cores | 1.99 | 2.32 |

That is a tie on what it had to win, in one run each, and a loss on most else. It does keep a third of the resales near, which is worth another look if they come to set the p99.

## What it costs

- **Better fill strands more.** Tills that are cut off now have units, and some are left when the item ends elsewhere. The item is then "none now" and not "sold out", so the lab's tills keep it on their shelves and sell less.
  `due_refused` and the CPU for each *confirmed* sale both rise with that, in the scarcest worlds.
- A hold is firm, so a held seat can no longer be sold by another till that is online. Units that came by a forecast do not count towards a hold.
- A unit is still never dealt to one site twice, so what a site gave back in a lull can come back only as a far claim.
- A withdrawal of more than the root has free gathers every slice, and so trims every till to nothing for a moment.

## What we got wrong

- A site first reported only while it was low. The root then never heard that a rush was over, and went on serving it.
- The look that follows a trim was a timer, which any earlier look replaced. A silent till was then not found out until something else happened. An item is now looked at every interval while a trim is owed.
- Every claim first counted as demand, so a device could have had all tills trimmed by claiming more than there is. Now only a claim that can be met counts.
- Trims hand back parts of loans, and we think that is what showed an older fault in forced seams: a loan that the new voters were removing could be brought back by the old ones' last decisions.
- **Units never came to rest.** On a whole fleet they were still going round between tills six minutes after the last sale, which failed the check for leaks. From the code: rates fade, targets are rounded, and a till counts for more while it asks.
  A dead band could only make that rarer, and [costs fill](last-units.md#what-was-tried-against-it-and-lost). Units go round only by trims, so trims and reports now need a recent cause that no trim can bring about.
