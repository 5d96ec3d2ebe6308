# The second check after 0.1.0

This check was independent of the code's author, and followed [the first](first-check-after-0.1.0.md). The outside scripts were the originals, the seeds were fresh, and disks were in memory.
Builds and other tests shared the 32 cores, at a mean load of 88 and a peak of 162, so no time here means anything.

It found no loss and no wrong answer. Two new alarms broke the promise that no fault raises one, and each became a warning. One simulated seed still fails, on [a pause that no document states](#an-outvoted-host-waits-longer-than-the-simulator).
The later two commits change only how the console and the command line list those two, so only some stages were run on them.

| commit | check | seeds | passed | the others |
| --- | --- | --- | ---: | --- |
| `67ec06dc` | the outside check: 144,959 calls and 1,705 faults | 241064308 to 241064327 | 3 of 20 | [the alarm for a wrong clock](#two-true-alarms-that-no-fault-may-raise) |
| | `store`, `tickets`, `crowd`, `power` and `upgrade`, with both SDKs | 241064308 | 5 of 5 | |
| | `migration`: 92 kills and 92 power cuts | 241064308 | 1 of 1 | |
| | `soak` | 241064308 | 1 of 1 | |
| | `tickets` with the default restore: 1,897 edits came back | 241064309 | 1 of 1 | |
| | the outside scripts, one for each bug | | 142 of 142 | |
| | those for real networks and phones | | 10 of 14 | [known issues](../../docs/known-issues.md): captive portals, live backups, scanners that type, and deposits |
| | the outside attacks | | 29 of 31 | the stated limits: dead lanes, and a dead voter with a restart |
| | the simulator, in all 21 themes | from 241064308 within each theme, in chunks of 48 | 16,319 of 16,320 | seed 4241064767 |
| | the same with `--upgrade` | 15 from 241069308 within each theme | 315 of 315 | |
| | the seeds of the dialer's stall | 14074456491 and 14074456508 | 2 of 2 | |
| `b1d6fefe` | the outside check: 169,666 calls and 1,768 faults | 241065308 to 241065327 | 18 of 20 | the alarm for a removed server, and [a hang-up](#two-mistakes-of-this-check) |
| | the outside scripts, one for each bug | | 142 of 142 | four only at [a second try](#two-mistakes-of-this-check) |
| | the outside attacks | | 29 of 31 | the stated limits |
| `1d7d5d8b` | the outside check: 195,887 calls and 1,706 faults | 241066308 to 241066327 | 20 of 20 | |
| | the scripts for a dead server's key and for unwatched alarms | | 2 of 2 | |

The aim was 20,000 simulated seeds, and time allowed 16,320.

## Two true alarms that no fault may raise

The outside check skews clocks and replaces dead servers. At its end it allows only the alarms that honest trade can cause.

- **A wrong clock** failed 17 runs. All 93 such alarms matched the skews in their records, and without them the same judge passed each record. See [clock-1](../bugs/clock-1-alarm-for-an-allowed-fault.md).
- **A removed server that is still heard** failed seed 241065323. A dead server was replaced while another was paused or cut off, so it was not shut out. Without that alarm the record passed.

## An outvoted host waits longer than the simulator

In seed 4241064767 a forger makes hosts differ again and again. A host that is outvoted copies the scope afresh, and then pauses for twice as long as the last time, up to an hour. That pause never shrinks while the server runs.
Server 2 began its seventh copy at 143.8 s, so it could not begin another until 271.8 s. The simulator allows 90 s for agreement, and gave up at 271.6 s.

A replay with a longer wait, made only to find the cause, saw the copy at 271.85 s and then passed. The alarm stood throughout, and the forger was named.
The pause is as in 0.1.0. It is deliberate, but no document stated it at these commits. Neither it nor the test was changed.

## Two mistakes of this check

- In seed 241065317 a server exited with 0. It was paused in the second in which the shell that had started the run exited. A probe showed that just the paused process then gets a hang-up, at which a server stops. The record has no other breach.
- Four scripts look for the SDKs beside the binary, which had been copied elsewhere. They were inconclusive, and passed once it was in a clone.

## Tests that changed since `6b5bec2b`

These were read, and not broken on purpose.

| test | as strict? |
| --- | --- |
| `false_servers`, `gateway_keys`, the lab's disks, the audit's upgrades | Yes, and each gains cases or rules. |
| `lost_rulings::clamp_down`, `revoking_in_outages` | Yes. They now give a device's site with its name, since a bare name is refused in an outage. That refusal has its own test. |
| the tests of lost editions, rulings and procedures, which now restore with no flag | Yes, but those cases no longer run with `--go-back`. |
| `judged` and its checker | Yes. An upgrade may take over only places that have ended, and a doctored record with the wrong place is caught. |
| the simulator's rule against false alarms | Slightly looser. After a default restore it excuses a device of format 33 for any lost cut, and does not require the alarm. A system test requires it. |
| the lab's time until servers are level | It leaves out a server that is gone for good, and is otherwise the same. |
| the expected failures of labels-6 and waiting-4, which were deleted | No. Their replacements bound what a host lets through, and not a seam's bytes. A till that has only spoken format 33 can still cause labels-6. |
| late-3, probe-3 and orders-1 | They are now ordinary tests. The reverse of probe-3 expects another outcome: the late sale takes no unit, and an alarm names it. |
| `tickets` with the default restore | Not as strict as `tickets`. It ignores all double spends after the restore, lets gates go back to the backup, and loses no device's disk. It adds the rule that edits come back, and `tickets` still runs. |
| the copy of the outside script that counts shortages | Yes. It only waits before it sets its case up. The original passed here. |

The simulator's oracle still [forgets an excuse at a restore](first-check-after-0.1.0.md#the-oracle-forgets-an-excuse-at-a-restore). No seed of this run met that.
