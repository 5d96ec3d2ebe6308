# One rule says "all"

## The problem

Three places decided whether they had every receipt: the server's census, the backup's own, and the routers' count of silent hosts. Takings did not ask. Each lacked another case, and ten bugs came of that, from [a false "sold out"](../bugs/shop-1-sold-out-beside-a-silent-pair.md) to [a "whole" backup without a sale](../bugs/far-9-whole-backup-during-a-roll-call.md).

## The choice

`shortfall` in the server's `receipts/census.rs` is the only rule. Once the members' logs are in the cut, a received group can be only parked, or on a device that a roll call or a recovery waits for. Rows of that cut tell of all three.

| caller | without a census |
| --- | --- |
| a customer, or a lease | `none_now` |
| a pending sale | waits, or ends as `none_now` if the item is its site's own |
| takings, and the console's | `short` |
| `backup` | short, or fails |
| `export`, `erase`, `archive`, releases | fail |
| a salvage, `recovery`, the quarantine's commands | as before: a recovery waits for them, so they ask only for what servers have |

Each server keeps one census going, a round a second, with the messages of format 35. It counts only members that are still present, and lapses after 3 s. Overload stretches that to 9 s at most.

## Options

| for routers | why not |
| --- | --- |
| Mend their own rule for pairs and backlogs | It would still miss a roll call, a removed server and an emptied partner. |
| A census for each refusal | Every refused customer would wait for a round trip to the farthest region. |
| A census only once somebody has been refused | The first customer at rest would hear `none_now`, against promise 48. |
| Read the answers from gossip | It does not say whom its sender has caught up with, so there would be two kinds of census again. |

## What it costs

In the simulator, with 30 servers in ten regions at rest, each second:

| | messages | bytes |
| --- | --- | --- |
| censuses | 1,740 | 23,900 |
| all else | 5,724 | 139,100 |

That is 0.8 kB a second for each server. In trade an answer names each lane that is beyond the floor, as gossip does four to ten times as often. That was not measured.

- **"Sold out" is rarer.** It ends whenever a census fails, so also with any two servers dead, or with one dead and another restarted. The way back is to `replace` and `shut-out` the dead. `encore-3-sold-out` had demanded `sold_out` with two dead, which no sound rule can give: those two may have given a refund its receipt.
- **A decline as sold out takes 2 s.** It took 1.5 s, or none for a site's own item.
- **A customer can still hear a false "sold out"** for up to 3 s after a refund's receipt behind a backlog, and for about 1 s behind a cut.

## What went wrong on the way

- A census used to wait for empty batches too, which has a quiet server seal one. With a round each second, quiet servers would answer each other for ever. So the log now tells the store each lane's last batch with groups.
- A decline was first to be judged by when its claim's latest copy came. But a copy replaces one that is still with a slow seam, so such a sale would never have ended. It goes by the first copy.
