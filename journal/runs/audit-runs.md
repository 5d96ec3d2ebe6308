# The audit's runs

What [the audit](../../testing/audit/README.md) has been run on, and what it found. Until [it became one package](../decisions/one-audit.md), the scenario `store` was the "first audit" (`local.py`, `check.py`),
`tickets` the second, `crowd` the third, and `power` was `power.py` with `check_tills.py`. A "doctor" was a set of forgeries.

## The last runs before they became one

These were of the store at `c80434a`, and one of each kind at `f7418d3`, on one machine, with new seeds, by someone who had not read its source. **No promise was broken,** and the doctors' 62 forgeries were all caught.
`local.py`, with seeds 9101, 9102 and 9104, saved 25,230 groups under 53 faults of servers (21 of them empty or old disks) and 105 of devices.
`power.py`, with 9103 and 9105, saved 31,282 groups through 40 cuts of all the devices, 10 of one server and 5 of all three.
The tickets audit, with 9111 to 9114, saved 9,047 sales and 2,794 refunds under 61 faults of servers, 1,450 of handhelds and gateways, and 5 restores.
The crowd, with 18 seeds from 9121 to 9150, was shown 1,082,894 states of 115,343 groups, through 227 absences, 205 spells on a starved server and 17,590 links that were ended early.

Two runs, with 9112 and 9125, failed because a device ended without a word. Each was paused at the moment that the shell which had started its run exited, and there that kills a paused `sleep` too, with SIGHUP.
Both seeds passed with the shell kept open, and all four runs are counted. So keep it open. The record now has the status of every such exit.

Two checks came later than the counts further down. With seeds 7704 and 7705 at `142ef0a`, 540 JSON-lines devices ended a shift just after a claim, and were destroyed as soon as that was received.
None had a right left, by its own word (`shift_leaves_no_right`) or the servers' (`no_leak`). With the device's cancellation of its claims taken out, `no_leak` failed.
And since seed 7714 every restore is made to lose a refund and keep the resale, which the three before never did by chance. Both times it raised the alarm.

## The store

| | promise | rule | checks |
| --- | --- | --- | ---: |
| 1 | A saved group survives kills and power cuts, and a restored copy uploads its outbox. | `saved_survives` | 144,671 |
| 1 | A received group survives the loss of any one server and any device. | `received_survives` | 199,031 |
| | A device reads its own saved groups, with their causes, in later runs too. | `read_your_writes` | 273,967 |
| 2 | A group shows whole, across scopes, and never before its causes, even those that lead through unwatched scopes. A resale never shows without its refund. | `whole_and_causal` | 842,924 |
| 3 | Replicas with the same groups show the same, live queries included. | `replicas_converge` | 764 |
| 3 | Concurrent values are all kept, and the greatest wins. A write beats a removal, and replaces only what it could see. Nothing removed comes back. | `registers_merge` | 1,419,442 |
| 3 | An insertion beats a concurrent removal. | `sets_merge` | 1,414,147 |
| 3 | Every addition counts, once. | `counters_exact` | 1,372,474 |
| | Nothing shows that was not asked for, or that was refused or failed. | `nothing_invented` | 3,251,046 |
| | No two groups share a name, even after a rollback. | `names_unique` | 199,339 |
| 4 | A unit is sold again only after a refund, and once however often it was refunded. What died with a device is never sold again. | `one_owner` | 28,500 |
| 4 | No unit beyond the stock is sold, and no sold one is offered. | `within_stock`, `sold_is_not_free` | 123,636 |
| 4 | A confirmed sale is never revoked. | `never_revoked` | 27,170 |
| 4 | A basket gets all that it asked for, or leaves no trace. | `sold_as_asked`, `refusal_leaves_no_trace` | 64,853 |
| 4 | A pending sale settles, and only once on one disk. | `pending_ends_once` | 4,622 |
| 4 | Stock = free + held + sold, with sold as in the record, and no alarm. | `stock_adds_up` | 31,680 |
| | After every device has handed back, only wiped or rolled-back ones hold units. | `no_leak` | 4,179 |
| 5 | An edit with no limit is never refused. | `never_refused` | 175,328 |
| 6 | A view never goes back, across kills too. Only a power cut or an old disk may set it back. | `views_never_go_back` | 762,539 |
| 6 | What one device was shown of another's edits is never lost. | `shown_survives` | 2,937,162 |
| 6 | Faults cost only time: no device hangs or crashes, held rows stay readable, and outboxes drain. | `answered`, `outboxes_drain` | 4,543 |

There were six servers: three for each site, with the root's voters drawn from both. No server lost its disk before the last had been repaired.

| | one machine | separate machines |
| --- | --- | --- |
| runs | 10, of 90 to 180 s, with 10 devices | 2, of about 290 s, with 16 devices on two more machines |
| commits | `6c9b115` (3), `98c1a76` (2), `351efec` (1), `a20ae74` (3), `dbd9e6b` (1) | `351efec` |
| conditions | an overloaded machine; 6 runs with logs so short that servers fell below the floor | two regions 40 ms apart; one run with those short logs, and servers' disks held to 300 operations a second |
| servers | 62 kills, 61 kills of all a scope's hosts, 51 pauses, 49 empty disks, 70 old disks | 1 destroyed and replaced with an empty disk |
| power cuts that drop unsynced writes | | 7 of one server, 8 of all a site's hosts, 3 of devices, 1 of a whole region while it was cut off, 2 of everything |
| network | | 5 partitions between the regions, 7 one-way partitions |
| devices | 303 kills, 141 pauses, 64 rollbacks, 60 wipes | 72 power cuts, 74 kills, 40 pauses, 11 rollbacks, 7 wipes |
| saved groups; views judged | 123,024; 505,182 | 76,315; 278,195 |
| sales confirmed at once; pending | 16,892; 2,578 | 8,031; 1,912 |
| refused for want of stock; of a server or seam | 8,087; 11,282 | 5,946; 10,170 |
| groups lost, all unreceived and on a disk that was wiped or rolled back | 27 | 245 |

The counts above are of 12 runs, and 199,339 saved groups. Two more at `4352782`, with seeds 901 and 902, saved 27,462 groups under 73 faults of servers and broke no rule.
A third of the sales do not wait for a seam at all, which is why so many are refused for want of one.

## Tickets

These counts are of eight runs at `4352782`: seeds 801 to 804 for 270 s, and 811 to 814 for 90 s with devices working harder while their disks were full. Half had very short logs. **No check failed.**

| promise | | checks |
| --- | --- | ---: |
| 1 | What was received is never lost. What was saved arrives, if its disk lasts. | 60,750 |
| 1 | A killed device, or a copy of it, opens and shows all that it had saved. | 2,475 |
| 2 | A sale is in all four books or none. Only whole groups show, and none that was refused. | 922,865 |
| 2 | Nothing shows before what its device had seen, and no resale without its refund. | 1,412,193 |
| 3 | Replicas, live queries and streams end up equal to an export. | 512 |
| 4 | No seat or unit has two owners. Stock reports agree with the orders, with no alarm. | 51,013 |
| 4 | An order is what its customer was told. A pending sale settles once. | 42,682 |
| 5 | Only a full disk fails a scan or a note, and only while it is full. | 26,834 |
| 6 | A view never goes back, even over a kill. | 230,374 |
| 6 | A gate's 32 MB are one state, undamaged, and no older than before. | 418 |
| [tickets](../../docs/tickets.md) | The books agree after every race, and a line is credited once. | 473,318 |
| | A verdict is true, every scan is kept, and a second one is flagged. | 149,099 |
| [app guide](../../docs/app-guide.md) | `seat_taken` is true; so is `sold_out`. | 8,140; 4,381 |
| [gateway](../../docs/gateway.md) | A key has one answer, and takes no other request. A line is refunded once. | 6,885 |
| | A stream resumes with no reset and with the gateway's own answers. | 35,978 |
| | An export's files, and a restored backup's, are of one cut. | 392 |
| [runbook](../../docs/runbook.md) | A restore keeps what was in outboxes, and frozen stock does not sell. | 1,112 |

| | |
| --- | --- |
| writes asked for | 55,456 by JSON lines, 47,249 by Python, 25,431 by Kotlin, 8,571 by HTTP |
| saved | 29,245 sales, 7,261 refunds, 3,467 upgrades, 14,835 scans |
| faults of servers | 21 kills, 21 kills of three, 22 pauses, 41 cuts, 22 empty disks, 20 old disks, 23 full disks, 21 moves of a scope with a kill, 18 replacements, 8 restores |
| of handhelds and gateways | 1,604 kills, 515 more while opening, 261 pauses, 1,315 cuts, 119 empty disks, 246 full disks, 416 restores from copies taken while frozen |

"Sold out" gets the benefit of any sale whose answer never came, and during the faults of any refund. A third of the scarce items are never refunded. Some 1,100 writes met a full disk.

## Power cuts

Devices' storage was [rewritten](../decisions/one-sync-for-a-sale.md) after the first audit's power cuts, so they were made again, on one machine and then on eight.

### On one machine

These counts are of two runs at `fbd8691`, the first by a draft of `power.py`. They saved 107,966 groups, with 19,022 sales by devices that were offline. **No check failed.**

| | |
| --- | --- |
| cuts | 144 of all the devices, 36 of one server, 18 of all three |
| devices' runs that they ended | 2,058 |
| of those | 92 with a save unanswered, 175 while opening or enrolling, 291 within seconds of enrolling, 144 of a till that was offline, 24 of a gate that was catching up |

| promise | | rule | checks |
| --- | --- | --- | ---: |
| 1 | A device that is opened again has every group that it saved, and at most one more. | `saved_survives` | 1,697 |
| 1 | A received group is there at the end. | `received_survives` | 107,891 |
| 2 | A view is whole and undamaged. A gate keeps what it had seen before its last saved group. | `whole_and_undamaged`, `whole_and_causal`, `causes_survive` | 48,733 |
| 3 | Replicas end up the same. | `replicas_converge` | 118 |
| 4 | No unit is sold twice. | `one_owner` | 78,323 |
| 4 | A device keeps its unsold rights, and gets no sold one back. At the end no unit has leaked. | `rights_survive`, `sold_is_not_held`, `stock_adds_up` | 7,921 |
| [app guide](../../docs/app-guide.md#opening-a-device) | A power cut is not taken for a restore. | `cut_is_no_restore` | 2,616 |

The cuts do drop writes. In the second run, each had to lose a file's unsynced bytes. And with `fsync` made to do nothing for the devices, at `d3bf99a`, they lost their enrolment and the check failed.

These runs had no partition and no lost server. No write was torn, since the programs die before their disk does. One device's sync also saves the files that the others have created or renamed, which could hide a directory that is never synced.

### On separate machines

This was one run of 525 s at `cccd248`, on eight virtual machines in two regions 40 ms apart. Each region had the three hosts of one site, and a machine of devices. The root's voters were drawn from both, and `north` shared the hosts of `east`.
There were 12 of the first audit's devices, four tills, and two gates at a time in the region far from `north`. On each of the two machines a new device enrolled every second.
A cut kills a machine's programs and drops the unsynced writes of its data disk. The record is kept on another. **No check failed.**

| | |
| --- | --- |
| cuts of devices | 27 of both machines, 3 of one |
| of servers | 10 of one, 13 of all a site's hosts |
| of both | 2 of a whole region while it was cut off, 4 of everything |
| lost servers | 1, a host of three scopes, destroyed and replaced with an empty disk a minute later. It served again after 5 s. |
| network | 3 partitions between the regions. 4 one-way partitions: each way between the regions, from servers to devices, and from one server. The power was cut during each. |
| devices' runs that the cuts ended | 402 of the first audit's devices; 424 of tills, gates and new devices |
| of those 424 | 70 with a save unanswered, 45 while opening or enrolling, 182 within seconds of enrolling, 9 of a till that was offline, 8 of a gate that was catching up |

| | `check.py` | `check_tills.py` |
| --- | ---: | ---: |
| saved groups, of which none was lost | 26,327 | 186,018 |
| sales | 3,727 confirmed at once, 606 pending | 151,876, of which 9,192 offline |
| `saved_survives` | 26,327 | 2,184 |
| `received_survives` | 26,327 | 185,972, against each machine's last read |
| `whole_and_causal`; `whole_and_undamaged` | 123,303 | 3,615 |
| `views_never_go_back`; `causes_survive` | 112,265 | 200 |
| `replicas_converge` | 68 | 26 |
| `one_owner` | 3,123 | 151,876 |
| `stock_adds_up` | 2,880 | 2 |
| `rights_survive`, `sold_is_not_held` | | 6,533 |
| `cut_is_no_restore` | 402 | 2,203 |

Every machine kept appending to a file that it never synced. That file was looked at after 141 of the machines' 146 cuts, and had lost bytes each time.
At the end all servers were serving and `repaired`, and none had counted a double spend, an overruled decision or a differing digest since its last start.

Here too no 4 KiB block was torn, and any sync saved all the files that had been created or renamed on that disk. No device was wiped or rolled back, and no server lost power while it was copying a scope to an empty disk.

## The soak

These are medians of the first, third and last five minutes at `ad230a6`, and of the last five at `6c9b115`, before rights were retired:

| | server | first | third | last | flat? | last, before |
| --- | --- | ---: | ---: | ---: | --- | ---: |
| lane log, KiB | restarted | 539 | 541 | 550 | yes | 535 |
| seam log, KiB | restarted | 48 | 49 | 51 | yes | 40 |
| **live rows, KiB** | restarted | 54.6 | 60.4 | 66.7 | **no**: the sites are, and the root gains 65 bytes a restart | 1,220 |
| state on disk, KiB | restarted | 160 | 177 | 183 | the same | 535 |
| | never restarted | 102 | 113 | 120 | the same | 3,317 |
| memory, MiB | restarted | 31.4 | 31.5 | 31.8 | nearly | 30.7 |
| | never restarted | 30.7 | 31.5 | 32.6 | **not quite**, probably [the dead lanes](../decisions/retiring-lanes.md#the-memory-that-crept) | 52.1 |
| from start to serving, ms | restarted | 238 | 241 | 237 | yes; the slowest of all took 5.3 s, on a busy machine | 233 |
| gossip, bytes a second | never restarted | 5,145 | 5,291 | 5,331 | nearly | 7,915 |
| metadata of an uploaded group, bytes | restarted | 12.1 | 12.2 | 13.4 | one step, as sequence numbers pass 16,384 | 13.3 |
| of a sealed group | restarted | 15.3 | 16.0 | 17.8 | nearly | 18.4 |
| of a cut | restarted | 40.9 | 42.1 | 42.4 | nearly | 42.0 |

In a soak of 20 minutes with only 12 restarts, an upload's metadata took the same step, and the fourth server's memory went from 31.2 to 31.8 MiB.

## The simulator

Seeds 0 to 59,999 at `f7418d3` came to 696 simulated hours, and none failed. Nor did 2,000 of each theme, or 100,000 at `142ef0a`. In between, a kept seed found that a rashly forced root [could lose a whole site](../decisions/forcing-a-site.md#nobody-had-the-site). At `4352782` one had: after a restore of the cluster, a restored device and a partition [made hosts differ](../decisions/backup-and-restore.md#one-writers-groups-out-of-order). That is fixed.
The simulator checks a "sold out" exactly only at rest. Under way it requires that the item may have been sold out at some time. Two planted bugs survived it, and are held by other tests instead. [The journal](../decisions/fail-points.md#what-became-of-the-kept-seeds) says what else it has found.

## Random faults in the lab

This is no part of the audit: it uses the [lab](../../testing/lab/README.md) and its checker. `scripts/random-faults /tmp/faults` runs 15 drawn schedules of four minutes, on 6 servers and 200 devices with real disks.

Seeds 1 to 15 at `ad230a6` and 16 to 30 at `f430fbb` came to two hours, 1,505 faults (335 of servers) and 524,910 confirmed sales. **All 30 passed, at rest and with no leaked unit.**
Seeds 31 to 45 at `c094b5e`, a further hour, passed too.
Before those, 8 of the first 15 had not passed, through two errors of the checker and one of the lab. [The journal](random-faults.md) explains each.

## What the audit found

1. **A `$right/` row stayed for every grant,** even when all its units were refunded and free again. Such rights are now [retired](../decisions/retiring-rights.md).
2. **A `$floor/` row stays for every start of a server.** It is not fixed. Retiring dead lanes [could lose edits](../decisions/retiring-lanes.md), so it was taken out again.
3. The documents did not say that one need may be answered by several spends, all of whose tokens a refund must give back. They now do. The checker had assumed one for each need,
   and so failed its first record. That rule now compares the units and seats of each item with what was asked for.

The second audit found these at `38fdc78`:

4. **After a restore of the cluster, the gateway's stream of sales kept those that were lost,** with no reset and no word. It now takes each back.
5. A note on a sale that had not arrived showed as a `broken` order, which "must never happen". It now has its own message, and is documented.
6. The stream stands still while the gateway's disk is full. That is now documented, not changed.
7. A stream's first event could lack what the gateway had just answered. We first documented that and let the check allow 250 ms. The check allows no lag again, and a new stream now waits for the feed.
8. A restore can lose a refund and keep the resale, which leaves two tickets for a seat and no alarm. It now [raises the alarm](../decisions/backup-and-restore.md#two-tickets-for-one-seat), and the check requires that of just the units with two tickets, and that the record has a refund between the two.

Its checker was also wrong twice, and now allows what the documents do: an open may fail on a full disk, and a gateway's unanswered try may die with its disk.
