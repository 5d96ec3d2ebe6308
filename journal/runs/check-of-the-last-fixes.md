# The check of the last fixes

The product is that of `34f7a8e8`. Some of the check ran on `8eb30a40`, which lacks the `coda` fixes and a change to the list of tags.

| check | build | result |
| --- | --- | --- |
| 20,000 simulated seeds from 940900000 | `8eb30a40` | One failed: [a slow pending sale](../bugs/famine-2-stale-claim-insists.md). |
| 20,000 more from 950900000 | `34f7a8e8` | None failed. |
| the audits `tickets` and `crowd`, at full length | `34f7a8e8` | Both passed. |
| the other ten audits, the soak among them | `8eb30a40` | All passed. |
| the 170 scripts of this round's bugs | `34f7a8e8` | 168 are gone, and 2 could not tell. |
| the 156 scripts of earlier bugs | `34f7a8e8` | 150 are gone, and 6 could not tell. |
| the 30 attacks | `34f7a8e8` | 26 are gone, and 2 could not tell. K64 and K96 still show. |
| clients' records with no restore, 950001 to 950020 | `8eb30a40` | 19 of 20 passed. |
| with a clean restore, 950021 to 950030, and a lossy one, 950031 to 950040 | `8eb30a40` | 8 of 10, and 9 of 10, passed. |
| with no restore, a clean one and a lossy one, from 950101 | `34f7a8e8` | 10 of 12, 5 of 5, and 5 of 6 passed. |
| `scripts/demo`, in a fresh clone | just before the `coda` fixes | It passed. |

Two runs of `scripts/test` each had one case that fails only now and then. One was the test's own race, in `kiosk-12`. The other led to [retake-4-early](../bugs/retake-4-early-cut-turns-up-at-once.md).
In a third, beside another run, two system tests found their ports taken. What held those was not seen. Test servers now get ports that the kernel never picks by itself, and a test that takes a stopped server's address waits until it is free.

## The records that failed

| seed | promise | cause |
| --- | --- | --- |
| 950018 | 64 | A till that was put back paid a refund again, before any server had answered it. It is a known issue. |
| 950025 | 50 | [epilogue-1](../bugs/epilogue-1-repeated-taps-wait-in-turn.md), which was new. |
| 950027 | 22 | A `sync` waited for an open recovery. The case is `tape-4`. |
| 950032 | 32 | The checker overlooked the receipts that a failed `move` had taken. With that mended, the record passes. |
| 950105, 950106, 950123 | 43, 50 | The machine's disk stalled, at a load of 283. All three clusters first failed in one second, and their servers logged syncs of up to 5 s. The devices' syncs were not timed. |

## The scripts that could not tell

`restore-5` had its first sale refused as `unavailable` on the overloaded machine. Run again by itself, it was gone. The rest stop at a step that this round has changed. By reading their logs, most wait for a restored cluster without giving its recovery the flag. One discards a device and is refused, and in one a `member` is now refused what the script takes for granted. They were not ported for this check, so they show nothing either way.

## The failures of the check before

| run | what it was |
| --- | --- |
| 930951 | No data was lost. The recovery's flag showed edits whose cause was only in quarantine, which is `rollcall-14`. |
| 930907, 930931, 930939, 930945 | The checker's mistakes. |
| 930947, 930949 | A till that was put back repeated a sale or a refund, as in 950018. |
| simulated seed 12000000017 | [gaps-1](../bugs/gaps-1-restore-reuses-numbers.md), a real double sale. |
| simulated seed 13000000015 | [The simulator's mistake](../bugs/rest-kept-grant-taken-for-a-leak.md). A second reading found the mended wait a little less strict: any unspent grant for a waiting customer now gets 5 s more. |

## What this check does not cover

- Each test pass over a batch of fixes found bugs in those fixes, the last one too. The `last-look` bugs, `epilogue-1` and `third-4` have had no attempt at a fix.
- The fixes of `coda-4` and `coda-6`, and the new alerts, were only read by a second pass.
- The records' checker is not in this repository. It has no `--go-back`, archives or gateways.
- Three rows of the known issues have no test, and some others have one for only part of what they describe.
