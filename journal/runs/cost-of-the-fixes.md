# What the fixes cost

`9136af7` against `5829f1e`, which has every fix, alternately, three runs each, on a machine of 32 cores that ran nothing else. Both were built without LTO, and driven by the later one's lab.
The workload is `peak.toml` made smaller: 1,000 devices, 2,000 actions a second for 30 s, 40,000 items and 50,000 sales loaded first. No run broke a promise or leaked a unit.
The lab called the servers starved in all six (7 to 13% of their time, where it allows 5%), so the times are partly the machine's. The slowest run of the new code also waited 131 s in all for the host's cores.

| median (range) | before | after | | at `c337ec6`; at `415a14a`, in earlier series |
| --- | ---: | ---: | ---: | ---: |
| a sale at the till, p50 | 2.7 ms (2.5 to 2.9) | **113 ms** (107 to 304) | ×41 | 126 ms; 4.1 ms |
| the same, p99 | 57 ms (54 to 58) | **658 ms** (582 to 1,604) | ×12 | 783 ms; 59 ms |
| a sale that claims at its site, p50 | 41 ms (40 to 42) | **400 ms** (379 to 941) | ×10 | 426 ms |
| tap to gate, p50 | 44 ms (43 to 45) | **346 ms** (330 to 842) | ×8 | 392 ms; 46 ms |
| the same, p99 | 170 ms (167 to 170) | **1,024 ms** (875 to 2,345) | ×6 | 1,267 ms; 170 ms |
| server CPU for a sale | 1,659 µs (1,505 to 1,742) | 1,724 µs (1,675 to 1,740) | within the range | the same; +10% |
| bytes on the links, for the same sales | 3.50 MB/s (3.47 to 3.53) | 3.94 MB/s (3.74 to 3.96) | +12% | +11%; +6% |
| causal metadata for a group | 15.7 B | 20.9 B | +33% | 20.9 B; 15.7 B |
| a server's disk | 60 MB (55 to 60) | 111 MB (111 to 113) | +86% | +18%; +7% |
| written to disk, by all processes | 44 MB/s (44 to 44) | 138 MB/s (108 to 143) | ×3.1 | ×2.9; +65% |

**The times are far worse, and tap to gate now misses its target in this run.** All 1,000 devices and the servers share one disk, and they sync far more often:
[a device syncs every cut before it shows it](../bugs/shown-4-view-goes-back.md), a sale takes [three syncs](../bugs/device-7-torn-witness.md), and a seam's decision [up to three in a row](../bugs/forcing-2-replaced-proposal.md).
A real handheld has a disk to itself, but its flash is slower, and was not measured. The bytes should mostly be [salted names of versions](../bugs/lostcut-1-unchecked-versions.md), [fingerprints](../bugs/security-4-forgotten-forgery.md), and spends that name their item.

At `42cee40`, the whole of `peak.toml` was more than this machine could carry: it made 8,406 edits a second, and most refusals were `none_now` with stock to spare.
The shared disk is the cause. With the same build and seed and all disks in memory, where a sync costs nothing, it made 15,910 edits a second, tap to gate had a p99 of 196 ms, and 0.5% of sales were refused or late though there was stock.

After the last fix it is worse. On one disk, `peak.toml`, `faults.toml` and `offline.toml` no longer come to rest within the lab's minute, so [the lab fails them](checks-before-0.1.0.md#what-the-last-check-left-unproven), and a flash sale of 50,000 requests a second sells nothing. [The README](benchmarks-before-0.1.0.md#at-010) has the figures.

**The format** has changed on the wire, on both kinds of disk and in backups. There is no upgrade.

**Availability.** Each of these now waits or fails where it used to give a wrong answer or lose something. The bug's own file has more.

| what | when | bug |
| --- | --- | --- |
| `backup` fails, unless told to go on | two members are silent | recovery-12 |
| pruning and changes of members wait for a vouch | a bare majority is left, and one of it has restarted | recovery-9 |
| a seam needs a force where it went on, or took a vouch | two seam logs are damaged; a disk is emptied while a member is dead | limits-4, forcing-4 |
| a salvaged device's outbox waits | a host of its home is down | uncovered-5 |
| a gateway's first start waits | a host of its home is down | limits-3 |
| a withdrawal or a pending sale waits | it needs the units of a site that is down | stock-4, stock-19 |
| a site's takings need a server | always | tickets-5 |
| `fetch_for_update` fails | its rows take several pages, and keep changing | device-10 |
| a catch-up is held to 8 MiB a second | always | security-10 |
| a device's view stands still | its disk cannot sync | shown-4 |
| a large read or stock report fails as changing | its server cannot hold a cut for it | shown-5 |
| "sold out" waits for the seam's voters | always | stock-20 |
| a customer who allows it waits up to 19.5 s | the units are at a site that is down | answers-2 |
| a force cannot be taken back | it has asked a voter | promises-8 |
| the end of a shift waits for another site | an earlier run had claimed there | blind-3 |
| a restored copy's pending sales wait | a host of its home is silent | limits-10 |
| a device keeps received edits, as far as it has room | a host of its home is away | lostcut-4 |
| a device cannot move to another site | fewer than three hosts of its home answer | lostcut-4 |
| a device uploads 200 sales a second | they are on rights that a restore lost | cuts-9 |
| a pending sale keeps its room under its role's limit for 10 s more | its claim was given up, sent again and refused | fresh-3 |
| a device gets no news, rights or pages | its witness cannot be written | opened-1 |
| a right is written off | the rights of one sale are in over 524,288 runs of units | last-2 |
| a lost read, or a server that gives no receipts, is noticed later | the device's downlink is kept full | turns-1 |
| a store waits for its disk | that is a whole filing behind | turns-2 |
| `force-seam` waits for scopes to move | it has lost the drain of a server that was shut out | turns-3 |
| a device's first claim at a server is `unavailable` | its rights are used in over 524,288 runs | keyed-3 |
| a refusal of a hold waits for a sync, or fails if the disk cannot | the hold had made a claim | stock-13 |
| a device's long read waits its turn | four of its others are under way | again-5 |
| the gateway's 503 for a report takes 30 s | its server is connected and silent | slips-4 |
| an older copy of a device gets no cut or page | it has yet to upload groups that another copy skipped | limits-8 |
| a starting voter must ask another again | it has seen that one restart | forcing-2 |
| a return waits half a second for each megabyte of its audit | it has a unit that is out twice | cuts-9 |
| a sale or an upgrade is refused | its order could not be refunded in one group | answers-4 |
| a request is refused | it has `null` for a number, a key twice, or a closure that returns a function | slips-2, slips-3, again-1 |
| `init` and `restore` need a flag | there is one server | limits-13 |
| `token`, `import` and `export` fail | the cluster's directory cannot be written | limits-19 |
| a server's disk fills twice as fast | its log cannot be pruned | limits-4 |
| a gateway's restart waits | a host of its home and any other server are both silent, so any two if its home is the root | keys-1 |
| a device gets no news, rights or pages | it is uploading over 16 MiB again | copies-1 |
| a hold is `unavailable` | another is under way, and together they pass its role's limit | copies-2 |
| a device must be given by its id | it has a namesake, and a home is out of reach | ops-6 |
| a device keeps a held cut for days | it goes on reading a large scope slowly | foreign-4 |
| a device takes up to 150 s to leave a dead server | it was sending a large group | server-7 |
| `up` and the test kit need a flag | there is one server | limits-13 |
| a gateway whose disk was lost or rolled back, or that has started over after lost history, does not serve | any member is silent | keys-2 |
| a gateway's restart waits | it has had no new key since a move, and a former host and any other server are both silent | keys-2, gate4-1 |
| a till's next open says `restored` | it gave up its rights on a full disk that could not overwrite its witness | disk-4 |
| a device's uploads wait for every host of its home, and it may have no rows meanwhile | a lost cut has put back a stand-in that ends its run, or it is salvaged yet again | lostcut-4 |
| a repeated tap gets almost no try of its own | the tap before it has run out of time | taps-1 |
| a party's sale is `unavailable` | a claim that names 1,000 held seats was refused, the next names thousands, and the link is thin | trade-2, party-1 |
| servers end a till's connections, and its sales settle slowly | it holds thousands of seats, and very many parties are refused at once | party-1 |
| another user's program cannot read a gateway's `changes.db` | always | again4-1 |
| a command about devices waits up to 30 s before it fails | its host has just stopped serving, and no other serves | probe-2 |
| a scope's copy starts again | its source gets no byte through for ten minutes, behind others' bulk | unread-4 |
| a server's disk fills, and a leader's turn grows long | a tampered till makes up sales of seats that are yet to come, since none is dropped now | waiting-2, waiting-4 |
| a late sale's seat is on sale until the sale is booked, and a second sale raises `DoubleSpend` | the sale found no room to wait, and the seat is added before its turn, as just after an election | waiting-2, late-3 |

## Speed and bytes, after `c337ec6`

These are from each bug's own file. None was measured under load by itself.

| what | costs | bug |
| --- | --- | --- |
| a ticket's code | 208 more characters, about 670, and QR version 17 in place of 13 | [trust-3](../bugs/trust-3-badges-on-a-servers-word.md) |
| a token; a scan | 131 more characters; one more key recovered and one more signature checked | trust-3 |
| the topology, after a restore and then a shut-out | 12 bytes for each device, or 216 KB for 18,000, sent to every device with each change | trust-3 |
| a message between voters | about 20 bytes | [forcing-2](../bugs/forcing-2-replaced-proposal.md) |
| a device's large upload | 4% more bytes, in TLS records of 512 | [server-7](../bugs/server-7-thin-uplink.md) |
| a group's fingerprint | 16 more bytes hashed | [last-1](../bugs/last-1-digests-made-equal.md) |
| a request in JSON lines or the gateway | three scans in place of one | [slips-3](../bugs/slips-3-key-twice.md) |
| `put_json` in Rust, of a value with `null` in its text | a second walk | [slips-1](../bugs/slips-1-put-json-nan.md) |
| a sale or an upgrade of over 64 lines, days and runs of units | about twice the time | [answers-4](../bugs/answers-4-refund-on-many-days.md) |
| a page for a device with late groups | up to 8,192 lookups | [limits-8](../bugs/limits-8-late-addition-twice.md) |
| a stock report of a busy item | it is read again more often | [again-2](../bugs/again-2-loan-later-than-head.md) |
| a spend | one more byte, and six for each seat | [twice-1](../bugs/twice-1-seat-added-again.md) |
| a token | one sync, and 7 bytes in the cluster's directory | [limits-19](../bugs/limits-19-shared-tag.md) |
| an open on a full disk | the whole outbox is uploaded again | [limits-14](../bugs/limits-14-open-on-a-full-disk.md) |
| `accept` | each right is read once more, and a page has about a thousand sales of one right | [keyed-2](../bugs/keyed-2-dear-acceptance.md) |
| a held cut | it is kept for two idle minutes in place of 30 s | [turns-1](../bugs/turns-1-thin-downlink.md) |
| `release-frozen` | a second stock report | [true-1](../bugs/true-1-release-that-left-units-frozen.md) |
| a gateway's 503 with a silent server | up to 30 s in place of 10 | [foreign-2](../bugs/foreign-2-gateway-gives-up-a-page.md) |
| a batch | it is written twice at each server, and three times at one that votes. Server CPU for a sale rose by 11% and 21% in two starved runs | [limits-4](../bugs/limits-4-damaged-logs.md), [escrow-4](../bugs/escrow-4-seam-waits-for-a-force.md) |
| a basket with several lines of one seated item | up to three round trips | [trade-1](../bugs/trade-1-lines-in-each-others-way.md) |
| a party at a till that holds thousands of seats, which do not seat it | if it is refused, one more round trip, with a claim that names up to 10,000 of them: about 60 kB, and 650 kB at most | [trade-2](../bugs/trade-2-held-neighbours.md), [party-1](../bugs/party-1-claims-too-large.md) |
| an uploaded use of a right | one more lookup | [thief-3](../bugs/thief-3-use-before-its-grant.md) |
| a device's open | one more file read, and one more sync | [copies-4](../bugs/copies-4-key-in-one-record.md) |
| a basket whose parties have over 4,096 subsets | a search of about 0.15 ms, and 5 ms of its device's budget | [trade-1](../bugs/trade-1-lines-in-each-others-way.md) |
| a gateway's start | one more group, and four more system calls | [keys-2](../bugs/keys-2-answer-on-no-server-in-reach.md), [again4-1](../bugs/again4-1-feed-open-to-others.md) |
| a gateway's new key | one memo is read, and the audit reads one more row. The first after a move makes one more group | keys-2, [gate4-1](../bugs/gate4-1-waits-for-a-host-of-long-ago.md) |
| a till's restart | one top-up for each item that it still has spare, and perhaps another | [churn-1](../bugs/churn-1-demand-outlives-restart.md) |
| a till's demand that lapses | a few more top-ups and trims, for up to half an hour after trade | [basket-1](../bugs/basket-1-lapsed-demand-keeps-its-share.md#how-long-units-move) |
| a read of many keys, in pages | a few more round trips where a stretch of keys has no rows | [pages-1](../bugs/pages-1-keys-sent-with-every-page.md) |
| a device's open | two more system calls | [till-1](../bugs/till-1-log-open-to-others.md) |
| a salvaged device with holes among its received groups | one more stored number, so the format changes | [lostcut-4](../bugs/lostcut-4-sold-in-a-lost-cut.md) |
| a right that shows a second use | one more row read | [orders-1](../bugs/orders-1-release-and-hand-back.md) |
| the audit, after a restore | it reads the item of each earlier spend that has no order, and keeps up to eight times as many loans decoded | [labels-6](../bugs/labels-6-made-up-sale-and-refund.md), [probe-1](../bugs/probe-1-loans-that-take-turns.md) |
| a heavy late sale of seats | up to 128 more rows read, with a seek for each, until they pass 64 KiB | [waiting-3](../bugs/waiting-3-moved-seats-booked-slowly.md), [late-2](../bugs/late-2-large-sales-read-again.md) |
| adding seats | one turn reads all that item's postponed sales, and the loans of those that name the new seats. A new leader reads every item's sales | [waiting-4](../bugs/waiting-4-made-up-single-sales.md), [late-1](../bugs/late-1-postponed-sale-freezes-a-seat.md) |
| a seam log's rewrite, while some of its batches wait for an absent member | they are written again: a checkpoint's worth at most. The lane log makes one more pass as it takes them back | [unread-1](../bugs/unread-1-seam-log-pinned.md), [reread-1](../bugs/reread-1-waiting-steps-multiply.md) |
| a server's catch-up of 6 MB at 32 or 16 kbit/s | 14% longer, in the simulator | [unread-2](../bugs/unread-2-lost-pull-amid-a-copy.md) |
