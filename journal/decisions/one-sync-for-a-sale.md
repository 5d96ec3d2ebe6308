# One sync for a sale

The copy in the witness was later given up, since a power cut could tear it: see [device-7](../bugs/device-7-torn-witness.md).

## The problem

`peak.toml` had a p99 of half a second on one machine and of ten seconds on another, and we did not know why. Then the first machine had a bad minute, and showed both within five:
at its best its disk took 47,000 writes a second, and at its worst about 20,000. We were asking for 45,000. Past that point every sync waits in one long queue, a server's included,
and a sale needs several in a row.

A trace of the block layer said where they came from. On a file system with no journal, a sync is three requests: the data, the inode, and a flush. A sale was two syncs, of SQLite's log and then of the
witness. And every cut, however small, put two or three pages into that log, for the next sync to write.

## Options

1. **Sync the witness lazily.** Only reasoned about. A power cut and then a restore from the last seconds would sell a right twice. No.
2. **Write both at once, and wait for both.** Only reasoned about. A crash could leave the witness ahead, which looks like a restore and strands a till's stock. It is still two syncs.
3. **The witness file is the only log.** Only reasoned about. A backup would lack the latest saved edits, and so would a restored copy's outbox.
4. **Write the batch to both, and sync only the witness.** Built. Batches are appended to a journal beside the database, unsynced. The witness goes to its own file in one checksummed frame with the
   journal's unsynced end. The two cannot part, a backup has everything, and after a power cut the witness file fills in what the journal lost.

With a journal of our own in front, SQLite is off the path of a sale altogether. A thread files 4 MB at a time, so a gate no longer stops for that.

A 45 s copy of `peak.toml` with stock that does not run out, with 7 to 12 cores of other work; these are single runs, and [the alternating ones](../runs/benchmarks-before-0.1.0.md) are what counts:

| | tills' cores | gates' cores | written | p99 |
| --- | --- | --- | --- | --- |
| before, with the disk well (the whole `peak.toml`, a quarter of its sales refused) | 7.7 | 6.1 | 271 MB/s | 459 ms |
| before, with the disk slow | 9.2 | 3.7 | 195 MB/s | 10 s |
| the journal, and the first fix below | 5.7 | 4.5 | 148 MB/s | 928 ms |
| the same, with the disk slow and the machine full of other work | 7.0 | 1.5 | 73 MB/s | 44 s |
| all of this entry, with the disk well | 5.5 | 4.5 | 143 MB/s | 190 ms |

## Found on the way

- **Two threads that nobody meant to have.** A device polled its standard streams if they were pipes, and the lab gave it a socket. So every line went through a blocking thread, each way.
  We had profiled this for hours and blamed cold caches. The lab now uses pipes too, since a socket wakes its writer whenever the other end reads.
- **Servers synced more than the fleet did.** Each batch is a sync on three servers, and each sealed one every 4 ms. It is now every 10 ms, and at once when idle. That adds some 5 ms to the median.

On an idle machine, with the old and the new code taking turns on that 45 s workload, p99 went from 1,600, 1,743 and 2,444 ms to 129, 139 and 140. Tills went from 12 cores to 5. Servers went *up*, from
840 to 930 µs a sale to 1,180 to 1,300: a disk that is no longer jammed gives them many small cuts to send instead of a few large ones.

The run still makes 27,000 requests a second, which a busy host's disk can barely take, and nearly half of those are the servers'. Resting a few milliseconds between their syncs is the next thing to try.

## What is left of a rush

A refused request still costs its till about 300 µs, the lab 80 to 150, and a server 80. At 50,000 a second that fills the machine. The till's profile is flat, 80% in user space, and led by whichever
function is first to touch a page, even the stub of `clock_gettime`. A bare heartbeat costs 110 µs. It is the price of waking one of 3,000 cold processes in a virtual machine, and a request is two wakes.

We tried to make the code touch fewer pages. Each build ran beside the plain one, at the same time, with 1,000 tills and 10,000 requests a second:

| | a till's CPU for a request | why not |
| --- | --- | --- |
| thin link-time optimisation | 1% less, in two runs | no gain |
| fat, in one unit | 9 to 18% less, in five | the build takes 6 minutes instead of 2, for each program and test |
| code aligned for huge pages | 14% less, in one | it works only if the binary happened to be cached in 2 MB pieces |

None comes near the factor of two that it would take. Real handhelds don't share a processor, so we left it.

## What it costs

- The witness file is now 64 kB and holds sales, so it cannot be a counter in a keystore. Lose it between a power cut and the next open, and the last sales are lost with it, unless they were uploaded.
- A copy that is restored within seconds, in the same run, may be brought up to date by the witness file instead of being found out. It then is no longer a copy, and rightly keeps its rights.
- A damaged witness file strands the device's rights, and so may a write to it that a power cut tears. Damage *and* a power cut also lose the sales after the damage, unless they were uploaded.
- Damage to the journal looks like a torn end, so what follows it is lost, as if the device had been restored. Damage to the database is an error.
- The journal is 130 lines of our own storage code, where we had wanted none. A property test cuts the power at every step.
- The database's format has changed several times. Nothing was released with an earlier one, so there is no conversion.

## What we got wrong

We dropped the drawn limit on filing, thinking that a background thread had no need of it. A site's gates then all filed in the same second, and stalled the disk for everyone for several. The first filing is drawn again.

We took SQLite's file for the whole database. A killed device leaves a log beside it, and SQLite lays that over any file of the same name. So a `device.db` that was restored after a kill
had its old rows, with the log's place in the journal. The journal then supplied the current run, the witness vouched for it, and rights that had been sold were there to sell again.
A review found it; no test restored that one file after a kill. Emptying the log after each filing (only reasoned about) would have left the kills during one. Each filing now tags the file's header,
and a log that does not follow the file's tag is deleted.

We read the witness's frames up to the first bad one, as any log is read. But a log that reads short only loses data, where a witness that reads short *vouches*: one flipped bit and a restore, or a power cut,
and sold rights were there to sell again. Looking for a good frame after the bad one (only reasoned about) misses damage to the last, and a zeroed sector. A checksum for each sector (the same) would
tell a tear from damage, for a second layer of framing. Each write now ends with eight bytes that say so, and a file whose frames do not lead to them has no witness.

Nothing here helps on a disk that is slow enough. At 5,000 actions a second the fleet needs 15,000 requests a second whatever we do.
