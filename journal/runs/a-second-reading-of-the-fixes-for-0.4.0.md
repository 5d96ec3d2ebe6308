# A second reading of the changes from a24aabcb to eb09ea71

A model that wrote none of the code made this check, on a machine with a load of 30 to 400 on 32 cores. It found no lost data and no wrong answer. The drills were scratch cases on real processes, and are not kept.

## The tests that changed

| test | verdict |
| --- | --- |
| pennies, tax and the model's discount | As strict: every figure is still exact. The tax of 233 became 234 since each part of a split line is rounded. The model now follows the product's steps, so the independent checks are the property in `shares.rs` and the refunds by a till of format 35. |
| the simulator's oracle | Stricter than at a24aabcb. Two later corrections gave a little back. Once any sale may be taken on trust, a server's count of lost cuts has no bound, but the rows of those sales are judged. A debt's refunded sales are not held to the lost stock. |
| the shut-out countersigner, the festival's used ticket | Stricter. |
| the lab's final reads | **Looser.** A repeat used to leave the run unproven, and was now not even printed. Every rule is still judged, and the 60 s to come to rest stand. *Mended in part:* a repeat is a miss. The exit code stays 0. |
| `season-web.toml` | It has every limit of `season.toml` but one. The sites of a dead region have 15 s after its return, where the other file gives 1 s for one dead server. Its rush comes from 10 sites and not 40, and the lab's gateways follow one day, which is less than their default. |
| the simulator's flag for a lost region | Stricter, since only listed devices are excused. But **no seed skipped the pause any more**, which `--accept-losing-edits` does. *Mended:* a world whose number of devices is a multiple of four does. That was 10 of 250 seeds, and all 250 passed. |
| `give-up-unmergeable` | **It judged no stock.** *Mended:* the late sale must arrive, and its seat is neither sold again nor released. |
| the scenes of pending sales, and the tests of credit and of a till's syncs | Only additions. |
| `chaos`: money, starts and leaks | The rules for money moved and grew. Each new excuse needs a disaster in that run. |
| `chaos`: the top-up before a forecast | The rule is unchanged. Nobody showed that tills held the 138 units which were left in seed 7200. |
| `chaos`: the second look before a force | **Looser.** It forced a seam again whose first force had left it with no leader. *Mended:* each is forced once. Three seeds with forces passed. |

The three mended tests were not seen to fail on a faulty product.

## The drills

| change | what was tried | outcome |
| --- | --- | --- |
| stock calls on a full disk | 56 drawn calls, on a full tmpfs or under a limit on file sizes, half with a kill. Again with the devices' block cache. | A failed call left no trace. All 300 units then sold, and no more. |
| `add-scope` after a force | The root's region was cut off and ran on. The root was forced, the region given up, and a stock scope added. Both sides created one item. | 1,000 of 1,000 sold. The give-up had shut out the old voters. |
| `give-up-region` with its flag | Two tills had parked 4,000 sales and a chain of 40 edits. One, two or all six survivors were killed with the command and a till: five times in the pause, and seven times before it or at its start. | Another site saw none of the chain, and then all. No sale was lost. |
| pending sales beside refunds | A till refunded 250 seats, up to 12 a second, and left a sale of each pending, with and without pauses of servers. Single refunds went by a site that was 0.1 to 0.9 s away, with the seller online or not. | None was declined. |
| the credit for pending sales | 3,000 pending sales of 2,000 units, with four kills of a server and of a till | 2,000 confirmed, 1,000 declined |
| lost reservations | Three tenures, each with a kill, a restart of the cluster, a hand-back or a revocation, and then another buyer's erasure | Each kept its buyer, or said that it was lost. |
| a seam forced again | Three forces and a restore, with stock added after each | 45 units had 45 numbers. |
| tables at close | Closed, or killed, before going back to format 35 | The name stays only after the kill, which is a known issue. |
| the warehouse | An archive, a late sale and a restore while the gateway was stopped. Then nothing, a second archive, or that and a second restore. | It kept every sale, and listed the right days. |
| a refund remembered with its cut | 20 watched refunds that a restore lost, with a kill or an `unwatch` between | The desk paid none again, as before the change. |
| the block cache | 1,200 commits of 120 keys, on two devices, with kills | Every read matched a model. |
| a parked refund | A gateway that asked all along, a restart of all survivors, a pending sale, and a survivor killed as the region returned | Never `sold_out` after the receipt. That answer came back only when the survivor did. |

**Not tried:** power cuts, since the disks were in memory; erasure in the warehouse, and in a restored server's files; and the refusals during a roll call, which were only read.

## Wrong guesses, and small things

- A router that does not host a refund's middle step cannot see it stay there, so a slow link seemed able to get a pending sale declined. It could not: every such sale waited, as it did before the change.
- `give-up-region` waits 20 s for calls even with its flag. So the first kills came before the pause.
- During that pause a device's `waiting_for` says "the cluster's recovery from a restore", although nothing was restored.
- A forced seam's gap of 32 sizes is a multiple of 2^20 numbers, which the constant was chosen to avoid. It takes a fourth force, and then a restore in one certain second. This was only read.
