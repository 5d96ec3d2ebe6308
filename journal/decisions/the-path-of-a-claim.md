# The path of a claim

**Problem.** One sale in seven claims, so claims set the p99 of tap to gate. A near claim added 37 ms over a floor of 23. At full size the wait for rights was the longest leg of 84% of slow sales, and the store's thread computed for 55% of the time at the median server.

All runs here had own disks and no link-time optimisation, on a machine whose load was 30 to 150 for 32 cores. Servers had two cores each and ran in real time. **Trust the counts. The times are upper bounds, and single runs.** The changes were switches in one scratch build, which logged each leg.

## Where a near claim's time goes

Three sites, three servers, 240 devices, 1,500 actions a second, before the changes. Milliseconds, for 1,640 claims.

| leg | floor | p50 | p93 |
| --- | ---: | ---: | ---: |
| waiting for a round | 0 | 0.0 | 2.6 |
| the leader's sync | 0.5 | 1.1 | 2.4 |
| to the heir, and its wait for the causes | 1 | 2.1 | 4.7 |
| the heir's sync | 0.5 | 1.0 | 2.3 |
| back | 1 | 2.0 | 3.4 |
| the leader's note of the commit | 0.5 | 1.1 | 2.6 |
| the batch's seal, round trip and sync | 2.5 | 4.5 | 7.1 |
| merging, and making the cut | 0 | 1.3 | 2.8 |
| all | 6 | 14.6 | 20.6 |

The lab's proxy was 0.5 ms late at each of the four crossings. The rest is half a millisecond at each handover between threads. So on a calm server no leg has much to give, and the gains were after the grant, and in CPU.

## Hurry

A sale that has claimed closes its grant in its own group, so its upload says that it is late. It wakes the store, is sealed at once, and halves the interval between its own site's cuts. A flag on the session would mark the wrong upload of a busy till.

A model of the queue, from an upload's arrival until a gate with syncs of 10.9 ms shows it, for a site with 50 claims a second on a server with 100:

| | held, p58, ms | claimed, p93 | a gate's cuts; syncs, a second | batches a second |
| --- | ---: | ---: | ---: | ---: |
| before | 27.8 | 36.0 | 51; 51 | 153 |
| a cut 11 ms after the last, for all | 25.6 | 33.4 | 64; 64 | 153 |
| a cut with nearly every beat, for all | 25.4 | 31.3 | 84; 83 | 153 |
| hurry, and a cut at once | 26.8 | 26.3 | 82; 72 | 227 |
| hurry, 8 ms after the last cut at the soonest | 27.2 | 29.1 | 73; 72 | 227 |
| **hurry, 13 ms** (12.5 was built) | 27.3 | 28.4 | 64; 64 | 227 |
| hurry, 11 ms | 26.6 | 26.8 | 68; 68 | 227 |

A cut that comes while its gate is syncing only waits there. No pacing gains the median more than 2.5 ms, so **a median of 60 ms is out of reach of the server**: the till's two syncs, the wire and the gate's sync are 53.

Each early batch costs every server a turn. So a store that is in a turn for half of the time hurries nothing, and keeps its rounds a beat apart. That threshold was reasoned, and not tuned.

## Fewer turns

In a profile, about a quarter of the store's thread was the fixed cost of a turn: going to sleep, and asking each voter, router and part whether it has work. Two kinds of turn did nothing for anyone. An upload that came during a turn began the next at once, although it could wait for the beat. And every sync of the log woke the store, although only a voter that lacks a decision's causes needs to know.

## Measured

One site, three servers, 240 devices, 400 actions a second for 15 s. The devices already took two syncs for a sale.

| | seed | turns a second | the stores' cores | servers' µs a sale | batches a second | device syncs an action | tap to gate, p50; p99, ms |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| none of this | 41 | 1,901 | 0.48 | 3,857 | 285 | 4.6 | 100; 524 |
| all | 41 | 1,299 | 0.37 | 3,229 | 316 | 5.8 | 86; 314 |
| none | 42 | 1,851 | 0.46 | 3,827 | 284 | 5.7 | 83; 152 |
| all | 42 | 1,221 | 0.39 | 3,372 | 311 | 6.4 | 80; 135 |
| all but hurry | 42 | 1,159 | 0.42 | 3,575 | 286 | 5.7 | 83; 150 |
| all but fewer turns | 42 | 2,003 | 0.48 | 3,900 | 313 | 6.5 | 76; 119 |

So hurry took about 15 ms off the p99, for 0.7 syncs and a tenth more batches. Fewer turns saved a fifth of the stores' CPU and an eighth of the servers'. The last row was the quickest, and one run cannot tell whether that was the machine or a cost of waiting for the beat. On seed 41 the devices were starved.

## Short turns, slices and rounds

The seams get a turn of their own before a merge, a step takes 64 KiB, and a round takes 256 customers. With a store that is a third busy, these moved no leg beyond the noise: its turns were 2 ms at p99 already. They bound a stall's backlog and a rush, which only the simulator has shown.

[An earlier try](short-turns.md) lost throughput in an overload, and so did this one, twice. Receipts a second in the simulator, at the best rate and at ten times as much, on three seeds:

| | seed 0 | 1 | 2 |
| --- | ---: | ---: | ---: |
| neither short turns nor slices | 445 → 431 | 460 → 405 | 456 → 430 |
| both, with pressure noted only at a lap's end | 183 → 123 | | |
| both, with fresh credit for requests at each slice | 459 → 409 | 424 → 402 | 462 → 406 |
| the same, but no slices in an overload | 461 → 433 | 489 → 467 | 469 → 427 |
| **both, with fresh credit at each lap** | 440 → 486 | 417 → 443 | 458 → 481 |

A *lap* is the turns that merge all that was safe as they began, which used to be one turn. The credit was tuned to that, and must still go by it.
A round's bound at first grew only with the decisions under way. A leader that had one turn a second then served 256 customers in each. It now grows with how long work has waited.

## Cold rows

We had guessed that disk reads made claims slow at full size. But there the files fit in the kernel's cache, and in a small profile RocksDB's lookups were 1% of the thread. Handing such a read to another thread costs more than making it. So a claim waits for another thread only while the server has lately read its disk.
With 300,000 items whose files were dropped from the kernel's cache twice a second, 320 messages waited so, for 510 claims decided. Turns were 1.4 ms at p99 and 2.2 at p99.9, against 1.7 and 3.0 without.
Merges, uploads' checks, scans and a far seam's leader still read in the turn.

## Not built: the grant at Raft's commit

It would save the last two legs, 5.8 ms at the median. But all that a device has seen is named by its bookmark, and a right that is in no cut has no name. A greeting, a seal, the judging of absent rights and the search for lost history would each need a second kind of cause.
And such a grant would be only in two voters' logs. If both were lost, its units could be lent again with no lost cut to raise the doubt. Hurry saves more, and risks nothing.

Hurrying the third voter would spare the leader's note of the commit, for about 0.8 ms, at a sync and four wakes for each decision. That was only reasoned about.
