# What a rush costs others

One run each, of `05bf0ab9` without link-time optimisation, on cores set aside from a busy machine. Disks are own disks unless it says otherwise.

## A bystander waits for a core

We suspected that a lost request syncs, holds up its till's other sales, or queues in the credit. The first row shows that none of those matters: it has `season.toml`'s rates and seats for each till.

| | cores | rise for others, ms | winners; losers, ms | a held sale's answer at the median: before; at worst, ms |
| --- | ---: | ---: | ---: | ---: |
| 600 devices, 2 sites, 100 seats, 1,670 requests a second | 16 | **0.7** | 141; 53 | 22; 23 |
| 600 devices, 8 sites, 600 seats, 3,000 a second | 8 | 177 | 485; 87 | 22; 174 |
| half of `flash.toml`, on the real disk | 16 | | 1,331; 1,145 | 4; 476 |
| drawn world 283851, with only its dark sites | 16 | 753 | 837; 342 | 27; 103 |

A held sale asks no server, so we put the last column down to tills that wait for a core. The first second is the worst, since it has all the winners: `flash.toml` sells 1.6 s of ordinary trade in it.
In 283851 the three servers also used over a core each, and their profile had no hot spot.

At full size, with enough machines, the rise was 6 ms and winners waited 315. Losers waited 137, but on one sound host only 0.2% of them took over 100 ms.

## One lost request

The floor is two wake-ups and six system calls on the device, and one wake-up on the server. There is no sync now either.

- **The device** makes 24 calls, of which 14 are `getpid` and two the lab's. A request adds about 430 µs to a device's machine at full size, the lab's share included. Each process finds the caches cold, so the profile is flat.
  The check that a sale's name is unused takes 9%, parsing 7% and the replica's three polls 6%.
- **The server** wakes its feed twice and its store once. Near the seam, half of the losers also wait for a check, which takes another turn and 18 ms.
- **The waitlist** looks up every seat that somebody waits for, at each update that shows one free. In a burst, that cost six routers about twice what the claims cost their leader.
- **The leader** decides up to 4,096 claims in one turn. At full size it had three turns of 60 to 95 ms in one run, and eight of 70 to 150 in another.

None of these was changed.

## False refusals that are not idle

`slow-disks.toml` has no limit on false refusals, and meets its four. On seed 102 its rush has 281 customers for 200 seats, so any store refuses about 29%. They count as false because a sale takes 4 s, and a refund came before the last seat was confirmed.
The real disk gave 16% in the third row, and 43% in an earlier run, with no idle refusal in either: some refunded seat is always in the middle of its next sale.

Seats did lie unsold in two other cases: [rush-1](../bugs/rush-1-every-grant-is-late.md) and [rush-2](../bugs/rush-2-refunds-kept-from-everybody.md).
