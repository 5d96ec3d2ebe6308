# A second attack: work that no budget saw, and ways round the audit

One enrolled device with a shipped role, sending any bytes, was set against top-ups, pending claims, credit and the audit of the tickets. Each finding was read in the source, and then run against three
real servers on loopback. The machine was very busy, so the times show only the size of each thing.

## Work that no budget saw

| the device | what it did | before | after |
| --- | --- | --- | --- |
| a till with 4,000 loans of one item | pending claims for a seat that it held. Each made the leader read all those loans | two servers answered nothing for 6 s, and an honest till went offline | honest sales took at most 80 ms |
| the same | top-ups from two lives in turn, which read them too | 0.7 s, which the machine's noise could explain | at most 50 ms |
| a gateway with some 40,000 rights | claims that its role's limit refuses. Each went through all the rights | honest sales took 3 s or were refused | at most 40 ms |
| a gate | claims that had expired when they came, and were dropped before they were charged | 0.84 of a core on the store's thread | 0.35 |
| a gate | reports of timings, which were exempt from the budget. They are now charged | 0.55 of a core on the store's thread | 0.04, and its connection ends |

For the scans, a cap on the number of loans would have missed deleted keys and large loans. Charging the decision alone would have kept the leader scanning all the time. So a scan that reads more than a request's
allowance leaves a debt, which the device's next requests pay off by doing without (`escrow/src/scan_debts.rs`). It needs no clock, and a pending sale that keeps trying still gets its answer.

Charging for expired claims would have left the copies, the heartbeats and the floods that end a connection. So frames are counted before they are decoded (`server/src/net/intake.rs`). A connection that has been ended is still read for up to 5 s, to deliver its goodbye. Flooding that took 0.3 of a core on the feeds, and is not counted.

## Ways round the audit

- A till signed a ticket that it never uploaded, and the gate's scan raised the alarm. It then wrote nonsense under the sale's key, and `seamline status alarms` said `Alarms: 0`: the search skipped what it could not read.
- A till spent its own site's seat 1A of `arena`, and listed it at another site that has an `arena` too. That gate admitted two people to 1A. Every link of the chain held, since a gate list has only an item's name.
- Sets of places and units were gathered by repeated union, which copies them. With 2 to 10 MiB of finely split rows, a gate, a till and a supervisor each kept the search from ending within 40 s. They are now gathered in a tree,
  and the same searches took 4 to 9 s.

## What held

Two runs of 90 s, with and without a stock scope, each sent about 25,000 messages of claims, top-ups, cancellations and backlogs with extreme numbers, from two lives of four roles. Each also made about 5,900 spends, hand-backs and
refunds of the rights that came of them. No server stopped, and no item's books failed their check.
