# "Sold out" by a lease that can be ended

**The problem.** Since [K31](../bugs/K31-far-crowd.md), each `sold_out` and `seat_taken` waited for a check with the leader. So a rush's far losers crossed the backbone, and no hardware could meet 100 ms. A gateway could refuse nobody by itself.

## Options

1. *A timed lease.* A check vouches for 250 ms, and every refund and addition waits 281 ms. A prototype took losers' p99 from 140 to 53 ms. We did not keep it, for two reasons.
   The fault model lets clocks jump, and the simulator runs them from a third to three times the true rate. The wait would have to be nine times the lease.
   And a refusal counts as false if some seat is unsold for 5 s. With `r` refunds a second that each lie for `d`, gaps come `r·exp(−r·d)` times a second. At 5 a second, 281 ms more would take false refusals from about 0.1% to 20%. That is reckoned, and not measured.
2. *Say `none_now` to every crowd.* That was [tried before](no-check-for-a-crowd.md), and is K31.
3. *A lease that the leader ends.* It asks each holder to let go, and waits by the clock only for one that is silent. A refund waits for one round trip.

**Choice: 3.** The prototype had three holes, and we found three more.

| hole | closed by |
| --- | --- |
| An uncommitted withdrawal makes an item look sold out. | Any change to stock ends the item's leases, and the next waits for its commit. |
| A booked refund is missed. | It is not booked until all have let go. Meanwhile nothing of the item is called sold, and its pending sales are put off. |
| An older leader or router knows nothing of leases. | Format 36. The first lease waits for a committed row, which a new leader reads. |
| A lease arrives after the order to let go. | A router takes no answer to a request from before that order. |
| A server restarts, and forgets its gateways' leases. | It lets go of nothing in its first 2.5 s. |
| A suspended machine's monotonic clock stands still. | Servers read the clock that counts suspension. Devices read their wall clock too. |

We first meant every new leader to wait out leases on everything. That would have held refunds for 2.5 s after every failover, rush or none. With the row, a cluster that has no crowd behaves as before.

An item that five decisions have restocked within a second gets no lease, since each refund would lie for a round trip more. Its crowds hear `none_now` at once.
We began with two. But at that rate an item is really sold out most of the time, and a till keeps an item on its shelf until it hears so.

## Measured

Six servers, 240 devices on own disks, 3,000 requests a second for 1,500 seats, and a backbone of 80 ms. The last release and this one ran in turn, on 23 cores of a quiet machine, with no link-time optimisation. Servers were starved for 6 to 9% of the time. The limit on restocking was still two, and was not timed at five.

| | the last release | with leases and [shares](shares-of-resold-seats.md) |
| --- | ---: | ---: |
| losers' p99, ms | 140; 136; 136 | **55; 52; 52** |
| winners' p99, ms | 181; 179; 182 | 185; 175; 176 |
| false refusals | 0 | 0 |
| refusals that said `none_now`, % | 35; 38; 36 | 91; 97; 95 |
| *with 9,000 seats, and the leader killed a second into the rush:* longest gap between two sales, ms | 674; 497; 387 | 319; 450; 352 |
| losers' p99, ms | 283; 156; 219 | 139; 115; 108 |
| `passed_over_p99_ms` | 487; 137; 216 | **2,892; 3,124; 2,667** |

About seven seats a second were refunded there, so most of the gain came from `none_now` at once, and not from leases. We did not time the two apart. With no refunds, the simulator's far crowd hears `sold_out` within 60 ms, where a check takes over 100.

**Cost.** When a server that may hold a lease dies, that item's refunds and new stock wait for 2.5 s, once for each new leader. `sold_out` now rests on a clock, if a holder is silent and one clock runs nine times as fast as another.

**Tests.** The scenes in `leases.rs`, each with its fail point.
