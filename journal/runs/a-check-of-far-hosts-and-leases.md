# A check of the promises at c36a108c, with far hosts and leases

**The question.** Do the promises hold under load and faults, now that far hosts park sales, crowds hear `sold_out` by a lease, and a till saves with two syncs?

The check is model-made, by a model that wrote none of the code, and shares no code with the project. It runs real processes behind a proxy, records all that clients send and get back, and judges that record. The machine was crowded, so no timing is judged closely. Its disks were in memory, so it has kills and old copies, but no power cuts.

New in it: shops and gateways that crowd a scarce item amid refunds and restocks, with no grace after a restock's answer; tills that park and are then destroyed; giving a region up; and the order of calls that are sent at once.

| build | seeds | with 9 to 15 servers | with crowds | with restores | passed | known limits only | other |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| the product of `c36a108c` | 8 | 5 | 2 | 1 | 8 | 0 | 0 |
| `f43f8bc9` | 32 | 25 | 8 | 6 | 26 | 4 | 2 |
| three earlier ones, while the check was ported | 17 | 12 | 6 | 4 | 9 | 0 | 8 |

**No run showed a lost edit, a unit sold twice or a false `sold_out`.** Up to the last build's sixth seed, that build and `f43f8bc9` gave 20,711 answers of `sold_out` or `seat_taken` amid 244 creations and restocks and 149 refunds, and all 71 timed parked edits had a receipt within 5 s.

- **Known limits.** In three runs an item that the backup lacked was `unknown_item` after the restore. In one, every disk went back, which raises alarms.
- **Seed 9044 did not finish** in 525 s. It had two restores and tiny pages and budgets, and was still selling off, so its stock was not judged. All 32,394 received rows were in views after healing. Its root had no quorum for 33 s with a log limit of 100 kB, which raised `LogNotPruned`: a true alarm, but promise 27 says that no fault raises one. A till that had been put back answered an unlimited sale 6 s late after the recovery, which fits the known issue `deadline-2`.
- **The other nine were faults of the check.** It did not know of listings, took a far host's `hosted` in `/status` for a host, expected a give-up to raise no alarm, reused idle HTTP connections, and asked for what the documents except: the order of calls on a full disk or about an unwatched sale, `sync` in a recovery, and `release-frozen` while a region is down. No seed was run again.

**Not tried:** mixed releases, more than 24 tills and gates, archives and erasures, and giving a region up while a till stays away.
