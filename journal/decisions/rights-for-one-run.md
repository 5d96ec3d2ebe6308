# Rights that last for one run

## The problem

A device keeps its rights across a restart because its witness shows that the files are no copy: a copy has another inode, or another creation time. A browser shows neither. In a trial, a copied profile sold a held seat again in both Chromium and Firefox, and the servers raised `DoubleSpend`.

## The options

| | a copy can sell twice | sells offline | what a kill costs |
| --- | --- | --- | --- |
| keep rights, as a native device does | yes | also after a restart | nothing |
| a later run asks a server whether it is the first successor | yes: the original may still be running, offline | not until it has asked | nothing |
| a later run hands the old rights back | yes, for the same reason | until the run ends | nothing |
| **each run is a holder of its own** | no | until the run ends | what it held is stranded |
| hold nothing | no | nothing with a stock limit | a sale under way |

The fourth is the default in a browser, and the fifth is for storage that may vanish. The first needs a flag in the role. The wallet already saw only its own holder's rights, so the rule is one line at the open. It changes no message and no server.

## What else a copy can get wrong

- **Sequence numbers** needed nothing. Each open already draws a new writer, and the ticket layer stamps its keys with that. Two copies upload the same bytes for the groups that they share, and servers take them once.
- **Memos.** A copy lacks the sales made since it was taken, so a retry would sell again, even online. So each run says that it may have forgotten groups, and a till asks the servers for its past, once. The price is that an offline till voids no sale of an earlier run.
- **Pending sales** of an earlier run are declined, or two copies would both confirm.
- **A role that gains the flag** must not let two copies both inherit the last holder. So a record marks a holder as brief, and the first lasting run draws another.
- **A restored cluster.** The first design let a run vouch for its past once it had heard every receipt, as a restored device does. The simulator's theme `Browsers` broke causality with that on 2 of its first 200 seeds: one copy answered the roll, while the other had the only copy of an edit. So such a device never vouches, and a recovery with a browser on its roll needs the operator's flag.

## Keeping what is stranded small

A native till stocks up by itself, to five or ten minutes of its sales, and takes up its forecasts at each start. In a browser every reload would strand that again. So a run holds only what its app asks for in that run, and hands back everything as it closes.

Stranded units count against the role's limits, which bounds them, but would in the end stop the till. Revoking, releasing and reinstating would end the live run's rights too. So `release --earlier-runs` frees only holders with no session, and only once the connected one has delivered the outbox.

## What reloads strand

The festival's till held one unit and was reloaded or closed, on a busy machine. The table counts how often the unit was still held after the next run had synced.

| as the page leaves | Chromium: reload, offline reload, closed tab | Firefox 153: reload | Firefox's tab |
| --- | --- | --- | --- |
| the worker is told to close | 0, 3 and 1 of 10 | 5 of 8 | **crashes within 32 reloads**, often at the first |
| the same, and the page spins for 150 ms | **0, 0 and 0 of 10** | 1 of 8 | no crash in 68 |
| the worker goes offline first | | 8 of 8 | no crash in 216 |
| it closes at `beforeunload` | | 0 of 16 | no crash in 16 |
| the worker keeps still | | all | no crash in 160 |

The crash is a null pointer in Firefox's worker thread. It took both an open WebSocket and a file operation under way as the worker was ended: neither did it alone. Promise integration, the first suspect, played no part.

Chromium has the second row. In Firefox that only makes the crash rarer, since a receipt can still arrive at the wrong moment, so it has the last. `beforeunload` also fires for a download, and may be cancelled, so a library cannot end a run there. The example uses it to warn.
