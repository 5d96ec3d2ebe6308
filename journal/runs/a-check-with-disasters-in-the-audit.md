# A check of the promises, with regions and restores brought into the audit

**The question.** Do the promises hold when a region is down or lost, or the cluster is restored, under load and amid other faults? Earlier checks of that were made outside the project, and excused known bugs.

The check is model-made, by a model that wrote none of the product. `chaos` gained `--disaster`, payments and SQL, and has 74 rules, each with a forgery. The older check of [the last run](a-check-of-payments-sql-and-lost-regions.md) was ported again and run beside it. Disks were in memory, so there were no power cuts, and the machine's load was 60 to 450 on 32 cores.

| check | build | seeds | passed | the product | the check |
| --- | --- | ---: | ---: | ---: | ---: |
| `chaos` | a24aabcb | 17 | 8 | 3 | 6 |
| `chaos` | just before 70156bfe | 11 | 10 | 1 | 0 |
| `chaos` | just before 97e4aedf | 9 | 6 | 1 | 2 |
| `chaos`, seeds 5, 9 and 30 after their fix | 97e4aedf | 3 | 3 | 0 | 0 |
| `chaos`, one seed of each disaster and one of none | 3ff807e3 | 6 | 6 | 0 | 0 |
| the older one, with restores | a24aabcb | 9 | 3 | 2 | 4 |
| the older one | 3ff807e3 | 4 | 4 | 0 | 0 |

No other seed was run again. No run showed a unit sold twice, a wrong sum or a wrong SQL answer, or lost an edit, beyond what a flag gave up. In 5110 a till's sales ended in quarantine, since the check never accepted them.

## What the product did

| seed | what happened | state |
| --- | --- | --- |
| 5, 9 | Promises 4 and 14. At the flag of `give-up-region`, the parked edits of devices that had called were merged in no order and with no pause. Another site was shown an edit 40 ms before its cause, and one view went back. No absent till was involved. | Fixed by 97e4aedf. The view that went back was not traced. |
| 30 | Promise 78. After a give-up, a true vouch was refused, and a surviving disk was said to have gone back. Servers remembered the lost region's last cut as one that a device awaited. | Fixed by 97e4aedf. |
| 7206 | Promise 114, with no flag. `accept` of a revoked till during the roll call merged its last sales ahead of the parked refunds. A script shows another site the seat with two valid tickets. | Reported, with that script. [Known issues](../../docs/known-issues.md) lists it if it is still open. |
| 3 | A `create_items` whose device was killed before the answer, well before the backup, made the recovery say `lost_stock`. The item was in the backup. | Open. It costs a flag. |
| older check, 5110 and 5112 | A replacement shut out the server that had sealed a till's rights, so a restore quarantined that till, which is a known issue. In 5110 the till had also been put back. Until it was accepted its detached reads piled up, sales were answered up to 40 s late, and servers hung up for "too many detached reads". | Open. |

With a pause or a cut link every few seconds, a give-up took over two minutes to hear its tills, since one starts over only after every member has been in touch for 15 timeouts on end. That is by design, so `chaos` lets those faults rest after 20 s.

## What the checks did

| seed | cause | change |
| --- | --- | --- |
| 1 | It ordered corrections by their groups' numbers, which begin again at each start, and took a declined order's total for null. | Corrections are compared as a set. The manual now says 0. |
| 2 | It would reinstate a till only after an `accept`, which waits for the roll call, which waited for that till. | One try of `accept` is enough meanwhile. |
| 7, 8 | The shell that had started them exited, and the kernel hung up on paused devices. | None. |
| 7002, 7007 | A copy of a till from before the restore starts over once more, as it should. | Each old disk allows one new holder. Both records then pass. |
| 7200 | A long run had sold all but 138 of the plentiful item, which tills seem to have held, so a new forecast got nothing. | The item is topped up first. |
| 7204 | A leader still said that it led, half a second after its last neighbour had restarted, so its seam was never forced. | It looks again 4 s later. |
| older check, 5100, 5102, 5103 | It held the recovery's flag back for a `move`, which waits for the recovery. | Mended. Their stock was not judged. |
| older check, 5103, 5111, 5112 | It did not allow for what the manual says: an offline restored till sells a retry, `release-frozen` needs all servers but one, a frozen unit is `none_now`, and a sale that the flag gave up in part is `broken`. | Each is allowed in just that case. |

The older check's exceptions for known bugs are gone. It excuses only what `--accept-losing-edits` gives up: an edit that the backup lacked and whose only copy had left its till.

## What only the older check has

Upgrades, reservations and notes amid the drawn faults, causality of the books' own rows, and a restore after which tills are lost or put back. `tickets`, `box_office` and `restore` have those under fewer faults. Bringing the last into `chaos` would need an exception in most of its rules, where `restore` judges it exactly.
