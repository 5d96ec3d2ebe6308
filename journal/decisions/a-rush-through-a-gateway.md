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
