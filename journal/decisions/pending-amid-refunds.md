# Pending sales amid a stream of refunds

**Problem.** [At full size](../runs/where-the-time-goes.md#with-a-full-server-mended), pending sales settled at about 25 a second for each site, and half waited until trade had stopped. We suspected that they were served behind live claims.

## Making it happen

Four sites, six servers, 400 devices and 900 actions a second, with the mix of `season.toml`, 100,000 items and `stock = [300, 6000]`. One site's devices are cut off from second 5 to 35, and come back with 3,200 pending sales. Trade ends at 70 s.
For *pressure*, the servers run with `live_wait_ms = 1` and `gate_lag_ms = 1`, which holds the credit at its floor as a starved neighbour does.

- With no pressure, all that could be sold was sold within 6 s. The rest were for items that had sold out. They were declined in two bursts, 13 and 28 s after the return.
- With pressure, 40 a second settled while trade went on, and 60% waited until it had stopped.

## Two causes

**A router put a pending sale off for any refund of its item** that was waiting, or came within 1.5 s of the claim. That rule [keeps a decline behind its causes](refusals-follow-their-causes.md). But a best-seller has such refunds for as long as trade goes on, and the leader gives those units to customers first. So its pending sales were neither granted nor declined, and asked again about once a second.

**Those claims then filled the credit.** Its floor went by the number of lines, so a hundred tills had about 250 claims a second between them.

| option for the first | result |
| --- | --- |
| Give refunded units to pending sales first | Reasoned about. Thousands would queue for ten units a second. |
| Decline at once if customers are waiting for the item | Reasoned about. A till's own refunded seat could be declined because somebody else had once asked. |
| Remember a put-off by holder and item | Reasoned about. A later sale of that till, which had seen a later refund, would use it. |
| Follow each refund from row to row | Reasoned about. Its units and its grant can change on the way, so it has no name. |
| **[Leave the first copy unanswered, and take a later copy's refusal](../../crates/seam/src/declines.rs)** | Chosen. The till repeats a claim under its own number after a second, so no message is new. |

For the second, each waiting claim of a pending sale now raises [the floor](../../crates/sync/src/credit/limit.rs) as a line does, up to a tenth of the store's time.

## Measured

The same world with 300 devices, and about 3,650 pending sales. Old and new ran in turn, three times each, on 32 cores with no link-time optimisation. Three or four worlds ran side by side, and the lab called the servers starved for 7 to 9% of the time, once for 23%. No run had a violation.

| seconds from the return until settled | half | 90% | 99% |
| --- | ---: | ---: | ---: |
| no pressure: before | 12.1; 7.7; 12.8 | 12.5; 19.0; 22.0 | 19.3; 23.4; 23.1 |
| both changes | 5.5; 6.6; 5.6 | 10.2; 9.8; 7.8 | 12.5; 11.8; 12.5 |
| pressure: before | 13.0; 7.8; 13.4 | 26.7; 23.7; 32.6 | 29.1; 31.8; 35.8 |
| the router's rule alone | 14.5; 10.8; 11.7 | 17.1; 12.6; 15.6 | 19.3; 15.5; 18.8 |
| and the floor | 7.5; 8.6; 7.3 | 9.2; 12.4; 9.5 | 11.6; 13.1; 11.7 |

The floor was not measured without the rule. With only 900 actions a second the refunds often pause, which flatters the old build. **Neither change has run at full size.**

**Cost.** An unanswered claim keeps its basket's other lines for a second longer. Under pressure, idle refusals were at most 0.02% before, and 2.0, 0.74 and 0% with the rule alone. With the floor they were 0.25, 0 and 0%. We infer that those lines are why. Tap to gate at p99 rose from about 193 to 200 ms, in runs that shared the machine with one more world.

## Wrong guesses

- **That the leader's queue, or one device's turns, were the limit.** The sales that stayed pending were those of sold-out items.
- **That the floor gained too little to keep.** One pair of runs on a busy machine gave 11.3 against 10.2 s for 90%. A scene with a starved host gave 4 s against 3, and passed without the change, so it was dropped. Its tills sent all their claims in one message, and one turn takes ten of those whatever the credit. The test is now in `credit/tests.rs`.

## What is left

- Settling still takes 12 s here, and the limit of 1 s on a server's death is out of reach once any sale is left pending, since that takes 2 s. What the first 4 s go to was not traced.
- A refund that waits 225 ms at the router's server, or 250 ms at any site's seam, still puts off every pending sale of its item. So does a silent site. A region that is overloaded for long can do that again and again.
- `pending_sales_do_not_queue_for_one_line_once_another_is_known_to_be_sold_out` has no refund and no pressure. It passes, and why it is marginal was not looked into.

**Tests.** The scenes `pending_sales_end_although_their_items_refunds_never_do` and `a_pending_sale_gets_the_unit_whose_refund_its_till_had_seen`. The second pauses the router, slows its merges, moves the till, and keeps the refund in the outbox.
