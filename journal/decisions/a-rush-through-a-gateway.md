# A rush through a gateway

**The problem.** The target's rush is 50,000 requests a second for 3,000 seats, and it would come from a web shop. One gateway answered about 1,250 keyed sales a second, or 1,100 reservations, with 400 callers.
More threads made it slower. Profiles and the code gave five causes:

1. Each refusal was a claim at a server.
2. Each refused reservation left a memo on the disk, and each refused key a synced, replicated group.
3. Each request walked every right that the gateway held, and in a rush it holds thousands.
4. Each request took the device's lock dozens of times, from 32 threads.
5. Each look for a name that was not there unpacked a block of the database.

**The floor** is hyper on tokio, reading the body and looking it up in a hash set: 15 µs a request, two thirds of it in the kernel.

## What was built

| change | why |
| --- | --- |
| A lease on the device, which carries the router's whole `Availability` | A bit that says "sold out" would not do. While seats sit in baskets nearly every refusal is `none_now`, and three requests in ten name a seat. |
| The device asks, and counts the time from its question | It then needs no common clock, and a pause between question and answer only shortens the lease. |
| Claims made since the question count against the free units | Otherwise one refund sends a whole round trip's crowd to the server. |
| `Till::refuse_at_once`, at the door | One lock, and no routing. It refuses only a name that has nothing on the device, so no repeat hears "sold out". |
| A cache of unpacked blocks, and an index of the rights that have free units | Causes 5 and 3 |
| One thread for the driver and all sales | Cause 4 |
| The reservation's memo is written with the reservation | Refused names are kept as hashes in memory, since an app that cancels what it was refused would otherwise cost a question to every host. |
| Keyed refusals share groups | They are the same rows as before, so gateways of the last release read them. |

## What was not

- **Keyed refusals in memory only** gave 1.4 times the rate in a prototype. But a key could then have two answers, under default settings.
- **One row for a whole batch of refusals** would be a fifth of the bytes. Every gateway of the site would need an index of those rows, and an earlier release would not see them.
- **Leases for every device.** A handheld has no crowd, and a lease is larger than the claim that it saves.

## Measured

On a quiet virtual machine of 32 cores, without link-time optimisation. Each figure is one run, unless several are given.

**One gateway,** with 400 callers who ask again at once, after the seats have gone:

| build | HTTP threads | answers a second | CPU for each, µs |
| --- | ---: | ---: | ---: |
| the floor | 1 | 67,000; 95,000 | 15; 14 |
| the lease, behind the routes | 1 | 14,900 | 91 |
| | 2 | 26,800 | 93 |
| | 4 | 22,600 | 127 |
| | 32 | 23,500 | 138 |
| with the door | 1 | 15,400 | 66 |
| | **2** | **26,500** | **72** |
| | 3 | 33,800 | 75 |
| | 8 | 27,500 | 115 |
| two such gateways | 2 | 61,200 | 71 |
| keyed sales, which share a group among 170 refusals | 2 | 9,750 | 182, and 42 at the servers |

So a gateway has two HTTP threads. Three are quicker when they are saturated, but four cost a fifth more CPU at 12,500 a second, and eight are slower.

That is five times the floor. The profile is flat: no function of ours has 2% of it. A refusal parses JSON, and makes three lookups in an ordered map of several layers. To go lower, the door would need
its own copy of the used names and of the catalog, and so a second truth to keep in step.

**`workloads/web-rush.toml`.** The last four rows are of 20 s, with the rush from 10 s to 17 s, and `--server-cores 0-11`. No run had a violation, and each sold every seat.

| build | winners' p99, ms | losers' p99 | 503s | others' rise |
| --- | ---: | ---: | ---: | ---: |
| each sale a task on the desk, and no time for the payment | 2,355; 2,067 | 895; 54 | 18%; 11% | 8; 3 |
| the door, slices, and payments of 1 to 3 s | 760 | 404 | 0.4% | 6 |
| **and the door's look made at the desk while that is busy** | **299; 268** | **25; 10** | 1.1%; 1.0% | 30; −2 |
| the same with four HTTP threads | 298 | 8 | 0.8% | 6 |
| the same with two, and the leader killed | 935 | 11 | 9% | |

The run with a rise of 30 ms had starved servers, so the lab does not count it. With the leader killed, the longest pause was 431 ms, and the last seat went after 1.1 s.

## Wrong guesses

- **That one thread for the device was enough.** A thousand sales were a thousand tasks ahead of the driver. The lease lapsed, and then the whole crowd came to the desk, which kept it lapsed. Now all sales are one task that yields each millisecond.
- **That a short lock was as good as none.** While the desk sells it holds the lock nearly always. The HTTP threads slept on it, and each hand-over cost both sides a wake-up. Making those looks at the desk, in batches, gained more than all else.
- **That refusals would gather into groups by themselves.** The runtime ran the writer straight after each one. It now waits 4 ms while an earlier group awaits its receipt.
- **That payments could all take the same time, or none.** Each gateway then gets 750 confirmations at once, and at 0.6 ms each the last waits half a second. That is still so. The lab's payments take 1 to 3 s.

## The lease as built

After eight refusals of one item in a row, the gateway keeps a lease on what its server knows of that item, and renews it every 25 ms. The lease ends with its server's own, with the connection, and after any pause. New stock and refunds wait for it, so `sold_out` and `seat_taken` are as true as from the seam. Without a lease, every refusal costs a claim.

Seats that are reserved and not yet confirmed are `none_now`. So is a seat that has come back, for up to a round trip and 50 ms. A repeat of a reservation that was made always hears of that reservation, or of its sale. A reservation that a lease refuses does not count towards the requests under way.

In the first quarter of a second at 12,500 requests a second, more claims are under way than there are places, and about a third of those requests get a 503.
