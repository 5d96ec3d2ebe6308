# Where the features of format 36 meet restores, erasures and upgrades

**The question.** Each new feature has its own tests. Does it still keep its promises beside a restore, an erasure, an archive, a revocation, a lost region, and an upgrade from format 35 that is rolled back once?

The trials are model-made, by a model that wrote none of the features. They ran on real processes with disks in memory, by the manual's steps, while the machine's load was 70 to 160 on 32 cores. Those in the matrix had a handful of sales, and most ran once.

## The matrix

*Held* means that the trial found nothing. *Case* means that it held, and is now in `testing/cases/test_meetings_of_*.py`. *Earlier* means that a test already covered the cell, so it was not tried again. A dash was not tried. Numbers lead to the findings.

| | restore | erasure | archive | revocation | lost region | upgrade |
| --- | --- | --- | --- | --- | --- | --- |
| tenders, tips, tax, `correct` | case | case | case | case | case | case |
| an app's own rows | held | – | held | held | held | – |
| discounts, with an old till | case | case | case | – | – | earlier |
| currencies, with an old till | **3**, 9 | 9 | held, with new tills | – | – | held |
| SQL | case | case | case | held, as known | case | case, 10 |
| rights for one run | case | held | held | case | held | case, 8 |
| leases of `sold_out` | case | – | held | held | held | held |
| parked edits | **2** | **2** | refused, rightly | case | case | held |
| `give-up-region` | case | 4 | 4 | case | – | held |
| operators' certificates | case | 6 | earlier | held | case | earlier |
| piped and short backups | held, 11 | **2** | – | held | held | held |
| the warehouse | **1**, 5 | case | **1**, 5 | case | case | case, 7 |

Three recent fixes were tried too, and held:

- `warehouse --once` fails for a gateway that is revoked, or whose cluster is recovering.
- SQL read 14 odd JSON values, which a device of format 35 had written, and no odd field spoiled another. Half a surrogate pair becomes three U+FFFD.
- With a shut-out server still running, seven new devices connected. The trial did not force that server to be the quickest, as the system test does.

## While tills sell

Four tills sold, corrected and voided without a pause, with discounts, tax, tips and split tenders. In each run two buyers were erased. The tills' own answers were added up, and compared with the servers' takings, a desk's SQL and PostgreSQL. All four agreed to the penny, and no export showed an erased buyer. Each ran once, with findings 1 and 2 fixed.

| meanwhile | sales |
| --- | ---: |
| two archives, and a server's restart | 4,648 |
| an archive, a restore of an earlier backup, and another archive | 7,779 |
| the tills' region was down for 12 s | 3,777 |
| that region was cut off, killed and given up with no flag | 5,972 |

## Findings

| | what happened | state |
| --- | --- | --- |
| 1 | A day was archived, restored and archived again while its gateway was away. The marker came back to its old value, so the gateway took the second archive for a loss. The warehouse deleted a sale, lacked another, and said that the day was complete. | Fixed: an archive that the feed never heard of counts as one, whatever its markers say. |
| 2 | A short backup had a parked sale, whose buyer was erased before the restore. Nothing showed the buyer, but the name was still in four servers' files after 200 s. The restore had repeated the erasure, so nothing asked for a rewrite when the parked row went. | Fixed: that removal asks for one, if the cluster has ever erased anything. |
| 3 | A restore lost the `import` of a second currency, and with it the row that keeps old tills out. A till brought a sale in euros back. An old till refunded it, and took 600 cents off 500 pence. | Fixed for `import`, which notes the currencies in the cluster's directory for a restore to repeat. A mistyped one then comes back too. Open for a desk that never returns: `currency-of-a-lost-desk`. |
| 4 | While a give-up waited for a till, `erase`, `export` and `archive` rightly refused. But they called the healthy new hosts silent, and suggested empty disks. Those disks had the parked edits. | The advice now says to keep them. They are still called silent. |
| 5 | The warehouse keeps an archived sale, or a late payment for one, that a restore has lost. | In the manual. That money did move. |
| 6 | The timer's backups note erasures in the timer's own folder. So a restore of an older backup brought back a buyer whom a lost desk had erased, and said that erasures up to the last backup were repeated. | The message and the manual now say so. |
| 7 | A gateway of format 35 streams a split payment with no tip or tax, and sends no such sale again once it is upgraded. The warehouse refuses such a gateway, so only other followers meet this. | In the manual. |
| 8 | The manual showed `web_url` as a comment, which does nothing. The real line keeps a server of format 35 from starting, and `restore --config` drops it. | In the manual. |
| 9 | An old till that a second currency keeps out makes a recovery need its flag, and keeps erased names until it is updated. | In the manual. |
| 10 | A pending or declined order's total is 0, and the manual said that it has none. | In the manual. |
| 11 | After a short backup, the recovery waited for a device that was revoked just before the region went down. The device stayed revoked. | In the manual. |

## Wrong guesses

- We expected `erase --matching` to pass over the edits that a give-up withholds, and a backup to lack them. The first refuses, and the second has them.
- For finding 2 we first blamed the order of two rewrites. The logs showed that there had been none. By reading, a restored server has no cut at its first tick, so it never plans the rewrite that follows an erasure. Planning that one would cost every restore a rewrite, and still miss a long backlog.
- Eight trials failed because they waited for a till to name its server. A till that parks its edits names none.

**Not tried:** real browsers, WebSockets, the SDKs, power cuts, large states, and an upgrade or limited stock while tills sell.
