# The first run at full size

**It did not meet the target, and was not run to its end.** This is what it showed.

`workloads/brightwater.toml`, unreduced: 18,000 device processes, 30 servers, 2 million items and 10 million past sales, on 31 machines of 8 cores, each server sharing its machine
with 580 devices. The code was `0dae4a3` with the change that became `1748414`. Set-up took 195 s. Measured from outside, the median machine was at 78% of its CPU and 26% of its 32 GB.

Within 30 s a sixth of the actions were ending as pending, and it never recovered. We stopped it after 290 s, since it could not have come to rest for the final reads. So it has no verdict on the promises.

## What was wrong

Every server's main thread was at 60 to 99% of a core. Its profile was flat: applying batches 36%, seams 27%, detached reads 14%.

1. **The lab was attacking the servers.** A till whose basket was refused as sold out asked for a stock report, to learn which line it was. For a best-seller that is thousands of loans, read from 40 sites, by
   each of 16,000 tills. We found this later, on one machine, where it turned `peak.toml` from a p99 of 1 s into one of 44 s. The refusal names the line, and the lab now uses that (`a20ae74`). It is also a
   real weakness: any device that may read stock can do this.
2. **A storm of retries.** The root's leader fell behind. Every desk then sent each waiting claim again every 400 ms, to all three voters: six messages to a claim. Desks now back off (`351efec`).
3. **The root's books are applied by all 30 servers.** Each was applying about 3,200 groups a second, of which we estimate that its own sites' made 1,300. The root grew to 106 MB in 200 s.

Only the third is still there. [The next run](full-size-again.md) came to a verdict.

## The three failures of scale

**Metadata that grows with writers** did not happen: 13.56 bytes a group between servers with 1,000 writers, and 13.57 with 18,000 ([simulator.md](../decisions/simulator.md)).

**A dependency held by one absent device** cannot happen, since nothing is shown before it is on two servers ([causal-metadata.md](../decisions/causal-metadata.md)). A test on real processes and the simulator both check it.

**A storm of rebalancing** did. Popular items of the root sell out within seconds, one after another. Each time, [dealt slices](../decisions/dealing-stock.md) are gathered, every till's loan is recalled, and the last units go out
one by one from the root's seam. A claim that times out is granted late and handed back, which is more work for the same seam.

## What we would try next

- Keep the root's loans and returns on its three voters. Other servers need only the item's row.
- Never let a prefetch fall through to the root, and sell an item's last units from the sites' slices, so that the root only ever deals.
- Drop a claim that has waited longer than its customer will.

## What would break first at ten times the size

The root, as above. Then the flood: every server logs every batch, which would be about 30 MB/s each ([bodies-to-hosts.md](../decisions/bodies-to-hosts.md) halved that, for no saving of CPU). Then the single thread
that applies a server's batches: three hosts sustained 15,000 sales a second and not 18,000, so no one site can sell faster than that.
