# The first check after 0.1.0

This check was independent of the code's author, and was judged against [the list of promises](../../docs/promises.md). Disks were in memory.
Seeds came from the commit's hash. Builds and other tests shared the 32 cores: the mean load was 225 for the first commit, with a peak of 708, and 89 for the second. So no time here means anything.

It found one fault of the product, a stall that 0.1.0 has too. It found no loss and no wrong answer, but for the made-up sales that sealed rights then closed.

| commit | check | seeds | passed | the others |
| --- | --- | --- | ---: | --- |
| `6c1b0675` | the outside check: 146,782 calls and 1,487 faults | 74456410 to 74456429 | 20 of 20 | |
| | `store`, `tickets`, `crowd`, `power` and `upgrade`, with both SDKs | 74456410 | 5 of 5 | |
| | the outside scripts, one for each bug | | 140 of 142 | two made-up sales |
| | the outside attacks | | 26 of 31 | three made-up sales, and the two stated limits |
| | the simulator, in all 21 themes | from 74456410 within each theme, in chunks of 48 | 6,141 of 6,144 | [a starved host](#a-device-never-dials-the-one-host-that-it-can-reach) twice, and [the oracle](#the-oracle-forgets-an-excuse-at-a-restore) once |
| `6b5bec2b`, with sealed rights | the outside scripts | | 141 of 142 | [a race in one script](#a-script-counts-shortages-too-early) |
| | the outside attacks | | 29 of 31 | the stated limits: dead lanes, and a dead voter with a restart |
| | `tickets` with [the default restore](#the-default-restore-under-faults) | 234561246 | 0 of 1 | its judge's rules were for `--go-back` |
| | the same, where no device loses its disk | 54042641 | 1 of 1 | |

The aim was 20,000 simulated seeds, and the machine allowed 6,144. The soak and the scripts for real networks and phones were not run.

## A device never dials the one host that it can reach

Seeds 14074456491 and 14074456508 have fifteen servers. A device whose home is the root can reach only one of them, and its session there times out. It then stays unconnected, which breaks promises 11 and 40.

The dialer takes the ready host with the fewest timeouts. With many hosts that do not answer, one of those is always ready, so the host that timed out never gets a turn.
On real processes, with nine servers and a stall of five seconds, the device did not sync in 60 s. Started again behind the same firewall, it synced in 0.4 s. The simulator of 0.1.0 fails the second seed in the same way.

## The oracle forgets an excuse at a restore

Seed 3074456574 found 73 units of a stock of 72. A site was forced while its old voters went on. They gave units back, and the root withdrew one that the forced seam had sold, which is a risk that the force's flag accepts.
The oracle excuses that by the rows that say what a site gave back, and did so in three audits. A restore erases those rows, and the same loans then failed. The oracle must remember them.

## A script counts shortages too early

In a new cluster a till may still move to its seam's leader. That ends its shortages, as promise 58 says, and the script then could not set its case up.
The failed run kept no events. A probe of the same steps showed such a move in 1 of 24 runs, and in 3 of 24 with 0.1.0. A copy that first waits for the till to settle passed 12 of 12.

## The default restore under faults

The audit restores only with `--go-back`. So `tickets` was also run with a plain `restore`, while servers and devices were killed and cut off as the edits came back.
All 1,572 edits that the backup lacked, and whose device's disk had lasted, came back. But six old rules broke, since that workload also wipes devices and rolls them back:

- 45 sales had later rows without an earlier one, and five stock reports counted upgrades of such sales. Each of the 45 had an edit that was lost with its device's disk, which is a stated limit.
- The gateways' streams had each sale that they seemed to skip, with the export's order. They give no scans for a lost sale, and the judge missed those.
- One gate showed the backup's rows, whole, just after the restore.

So the run was replaced by one in which no device loses its disk, and a gate may show the backup's rows. It passed on a fresh seed, and all 1,941 edits came back.

The stream also names a till `NAME` where an export has `NAME~TAG`.

## New promises that no check covers

The outside check and the simulator's workloads know few of the new features. These have tests of single cases, but no recorded run under faults and load:

- Signed revocations in an outage, `set-addresses`, the remembered addresses, and the continuous audit.
- Upgrades by place, seats that are put back, `export --ledger`, Unicode spellings, and catalogs.
- A device's files that are put back together with their witness, and a gateway that starts with a server dead.
- Tills of 0.1.0 across a restore, whose unsealed sales may now wait in quarantine.

A search of the tests at `6c1b0675` found none for these:

- The alerts `BooksAreWrong`, `AlarmsStand` and `AuditStale`.
- New devices bring their edits back when 0.1.0 does the restore.
- `vouch` asks for its flag after a real reboot.
- `nohup`, `SEAMLINE_LISTEN`, and the certificate life of 548 days.
