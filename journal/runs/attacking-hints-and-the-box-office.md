# Gates and the box office, tried as a festival would use them

These runs drove `bed207d5` through JSON lines, with three servers and up to 15 devices on loopback. "In the dark" means that all three servers were killed. Each case ran once. None has been run against a fix.

## What went wrong

| case | result |
| --- | --- |
| In the dark, a transfer crosses a void, a refund, an upgrade or another transfer, and a gate hears both | It admits the void heir, and then calls the valid upgrade or transfer a duplicate. By rows it is right. A gate whose list lacks the sale also admits a refunded sale's heir. |
| A till is revoked on site and reinstated, the gates sync, and the uplink fails again within seconds | Gates refuse its new tickets, and still did a minute later. Only a check-in lifts a revocation, and those are a minute apart. |
| A gate is revoked on site | Its earlier hints go too. Whoever left by it is a duplicate, and a ticket that it admitted admits again. |
| A gate first watches a day's list in the dark | Each scan for that day is `not_held`. |
| A restored till repeats a `confirm` that had succeeded | It says `lost` or `ended`, for which the manual said to reverse the charge, although the sale stands. |
| A pending sale settles | It cannot be voided, and the sale before it can. |
| A guest comes in, transfers, and leaves on the old code | That is no exit, so the new holder is a duplicate. |
| `reinstate` before the servers have an on-site revocation | It says "Done.", and the revocation then takes effect. |
| `hold` of a closed item | It says `none_now`, and not `closed`. |

## What held

- **Hints:** second entries and exits with clocks an hour slow and three fast; voids, partial refunds, upgrades and transfers; parties by code and by name; passes for two days; a gate that joins late, restarts, is restored or has a damaged file; a restart of all devices in the dark.
- **Trust:** an on-site revocation stops a till, also after a kill. Another site's gate has no neighbours. Another cluster's tickets and revocations are refused. 300 calls to a gate's port, silent or with garbage, hold up no hint. A gate's file of hints has no customer's name, and a cashier's has no scans.
- **The box office:** reservations through a restart, a hand-back and a closing; expiry; repeats; deleting and importing again, at a site and in the root, with an old refund arriving afterwards. One expectation was too strict: straight after the last unit was sold, the next sale heard `none_now`, and `sold_out` only later.
- **Under faults:** five tills fought over 60 seats for 30 s, through 42 kills of tills and one of each server. There were 989 reservations, 704 confirmations and 221 transfers. No confirmation failed, no seat had two valid tickets at the end, the gate list had 704 sales, and there was no alarm. Ten gates in the dark then refused all 867 void codes, and judged 290 scans of valid ones rightly, with a gate killed between rounds.

## Not run

The checks of a hint's signature and its author's role, eviction and the 24-hour life were only read. Not tried: mDNS, relays across a split network, power cuts, forged hints, a handshake by another site's or cluster's device, the gateway and the SDKs.
