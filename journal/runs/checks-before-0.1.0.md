# The checks before 0.1.0

These were judged independently of the code's author, against [the list of promises](../../docs/promises.md), with every node as its own process. *Outside* is an independent recorder and judge, which was not in this repository.
Half of each twenty runs had 48 devices and 200 actions a second, and the rest 24 and 150. Its stricter copy also judges what the first steps round.

| commit | check | seeds | passed | what the others found |
| --- | --- | --- | ---: | --- |
| `d6d9337`, the first candidate fixes | outside | 3041941 to 3041950, 7072828 to 7072837 | 15 of 20 | a full disk stopped a device (device-4's first fix), recovery-1, and probably stock-15 |
| `e556922` | outside | 20 fresh | 20 of 20 | |
| | its stricter copy, six of them with extreme tuning | 10 fresh | 8 of 10 | 7573351 sold a seat twice: [promises-8](../bugs/promises-8-force-beside-a-takeover.md). 2826925 was stopped unjudged, with what looks like a backlog of its tuning |
| `8e4fc93` | outside | 7206791 to 7206800, 3603455 to 3603459, 8683997 to 8684001 | 19 of 20 | 7206795 resold a sale that a till had shown and not saved: [promises-9](../bugs/promises-9-shown-before-saved.md) |
| | its stricter copy | 4700901 to 4700904, and 7573351 again | 5 of 5 | |
| | `store`, `tickets`, `crowd` and `power` | 6273005, 4596643, 3924520, 6677031 | 4 of 4 | |
| `4e32820` | outside | 7471698 to 7471707, 7228154 to 7228163 | 20 of 20 | |
| | its stricter copy | 8 fresh | 8 of 8 | |
| | `store`, `tickets`, `crowd` and `power`, with both SDKs | 6621601, 9153700, 6236526, 5968065 | 4 of 4 | |
| | the review's scripts, one for each bug | | 110 of 111 | [escrow-4](../bugs/escrow-4-seam-waits-for-a-force.md), which is open, and with it a false alarm: stranded-1 |
| | its random procedures, rash forces and chaos | 3 fresh of each | 9 of 9 | one chaos run was repeated, since its script had crashed |
| `1da576a` | outside | 9001699 to 9001708, 1578523 to 1578532 | 16 of 20 | the machine's load was up to 230. In 9001701, syncs of 2 s made three answers late. In 9001707, 1578523 and 1578528 the recorder's proxy stood still, and final reads were `unavailable` |
| | the audit's five scenarios; procedures, forces and chaos | 6 and 6 fresh | 12 of 12 | reading the changed tests found fresh-5 |
| `42cee40` | outside | 8799253 to 8799262, 6202184 to 6202193 | 20 of 20 | |
| | `store`, `tickets`, `crowd` and `power`, with both SDKs | 9357227, 2541503, 7531513, 7825404 | 4 of 4 | |
| | the review's scripts | | 110 of 111 | escrow-4 |
| | procedures; rash forces; chaos | 3223348, 9606766; 9682180, 1884063; 9714358, 5187489 | 6 of 6 | |
| `5dd6ef9`, with disks in memory | outside | 2126099 to 2126108, 6062339 to 6062343, 8292685 to 8292689 | 20 of 20 | |
| | the audit's five scenarios, with both SDKs | 8786014, 2605630, 2562258, 8406758, 6290220 | 5 of 5 | |
| | the review's scripts | | 110 of 111 | escrow-4 |
| | procedures; rash forces; chaos | 2138050, 2988617, 7396628; 3467382, 3479299, 8163973; 3472703, 8125004, 8807800 | 9 of 9 | |
| | `scripts/random-faults` | 18 fresh | 18 of 18 | in 12 the servers were starved, so their times mean nothing |
| | promises 39, 44, 74 to 76, 81, 93 to 96, 98 and 99, several only in part | | | [copies-4](../bugs/copies-4-key-in-one-record.md) and [ops-6](../bugs/ops-6-home-left-out.md) |
| `a9af0a1`, mostly with disks in memory | outside | 9721051 to 9721058, 3185854 to 3185861; on a disk 7847929, 7847930, 7805568 and 7805569 | 18 of 20 | 3185858 and 3185859 did not end in time, so made no final reads: [pages-1](../bugs/pages-1-keys-sent-with-every-page.md). Their disks had every edit |
| | `store`, `power`, and without the SDKs `tickets` and `crowd` | 2436713, 5344555, 9645784, 1447295 | 4 of 4 | |
| | the review's scripts, with its wire ported | | 111 of 111 | three were run by the code's author |
| | procedures; rash forces; chaos | 5846979, 1067695; 3960641, 1941535; 4915832, 8083185 | 6 of 6 | |
| | `crowd` and `tickets` with both SDKs, run by the code's author | 5262207, 1355003 | 1 of 2 | `tickets` was stopped for want of time, after seven minutes and before its last verdict |
| `f9a48ac`, with disks in memory | outside | 24955330 to 24955349 | 18 of 20 | 24955344 met pages-1 again. 24955345 found [taps-1](../bugs/taps-1-each-repeat-waits-again.md), and had a stall of the recorder too |
| | the audit's five scenarios, with both SDKs | 24955350 to 24955354 | 5 of 5 | |
| | the review's scripts; its older attacks; both ported | | 111 of 111; 25 of 25 | |
| | procedures; rash forces; chaos | 24955355, 24955357; 24955359, 24955360; 24955356, 15663343 | 6 of 6 | a third chaos run was given faults that its script cannot combine, and crashed |
| **`487ef40`, after the last fix**, mostly with disks in memory | outside | 44474625 to 44474644 | **18 of 20** | 44474637 and 44474642 failed promise 67: [see below](#what-the-last-check-left-unproven). No run lost an edit or sold a unit twice |
| | the audit's five scenarios, with both SDKs | 44474645 to 44474649 | 5 of 5 | |
| | the review's scripts, ported | | 111 of 111 | |
| | its older attacks, ported | | 24 of 25 | one was inconclusive. Three more failed before the fixes, and were not run |
| | procedures; rash forces; chaos | 44474650, 44474652; 44474654, 44474655; 44474651, 44474653 | 6 of 6 | |
| | the seeds that had shown pages-1 and taps-1 | 24955344, 24955345 | 2 of 2 | 3185858 and 3185859 passed just after pages-1's fix |
| | `scripts/random-faults`, run by the code's author | 43210175 to 43210190 | 16 of 16 | the servers were starved, so the times mean nothing |

The audit's four scenarios passed at the two earlier commits too. At `8e4fc93` they had the Python SDK but not Kotlin's. For three minutes of that check the machine was far overloaded, and five more runs were ended unjudged.
Parts of the check of `4e32820` were overloaded too. Runs between those checks found [forcing-1](../bugs/README.md) and promises-7.
At `42cee40` the simulator also passed 19,000 fresh seeds, from 81420000. An earlier sweep had found famine-1. Three commits between `5dd6ef9` and `a9af0a1` passed 27,000 more between them, and another sweep found unfounded-1.
With the last fix, it passed 50,000 fresh seeds, from 94100000, where we had meant to run 100,000.

## What the last check left unproven

- **Two outside runs failed.** The recorder is also the proxy of every link, and in both it stood still for over two seconds. Every server lost its peers at once, and four final requests for takings were answered `unavailable`. None got a wrong sum.
  On copies of those disks, the same requests gave the right totals. Neither seed was run again. Earlier checks had such stalls too.
- **One attack did not get as far as attacking.** It needs a row of 50,000 versions within 240 s, and one device can now upload only about 160 a second. A copy that was given longer got there after 251 s, and froze no server.
- **The machine was overloaded** for eleven minutes, with a load of up to 380. That was during the soak, the two seeds that were run again, and the `random-faults` runs.
- **`peak.toml`, `faults.toml` and `offline.toml` failed,** on an idle machine with one disk, with 156,779, 98 and 63 violations. In each the fleet had not come to rest within the lab's minute, and uploads were still draining at the final reads.
  Judged without taking those reads for final, none of the records has a violation. That is not a pass: nothing shows that their replicas converged, or that the 25,399 units which `peak` counted as leaked came back.
  We take it for [the cost of the fixes](cost-of-the-fixes.md), and did not find which has made it worse since `42cee40`. None was run again on that disk. With all disks in memory, `peak.toml` came to rest and passed.
- **A run of `flash.toml` at `f9a48ac` passed** on an idle machine, but its first rush sold no seat. **A second one failed,** on a machine that was compiling too, with its servers starved for 90% of the time. The fleet had not come to rest when the final reads were made, and the lab counted 19,747 violations.
  Judged without taking those reads for final, the record has none. Every resale in it follows a refund or an upgrade, and the stock adds up. But nothing shows that its replicas converged.
- **The `hostile` benchmark fails.** On an idle machine, three of its 21 attacks held an honest sale up for over 100 ms, and one for 189: see [limits-16](../bugs/limits-16-one-device-delays-others.md).
- **Promises 25 and 26** need many machines. This code has run with at most 3,000 devices and six servers, on one.
