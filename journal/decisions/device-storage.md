# The device's database, and who waits for it

*The sync has since moved out of SQLite: see [one-sync-for-a-sale.md](one-sync-for-a-sale.md).*

**Problem.** A sale is confirmed only once it is on disk. But reads, cuts and heartbeats must not wait for that, and a loader that
pipelines thousands of sales a second must not pay a sync for each.

**Measured.** One 600-byte group and one small record a commit, a 512 KiB cache, ext4 on a shared 32-core machine under other load.
Three runs each, of 3,000 durable commits and then 32,000 with one sync per 64, from a throwaway program.

| | durable commit, p50 | of which the replica is locked, p50 | and p99 | commits/s, 64 to a sync |
| --- | --- | --- | --- | --- |
| SQLite, `synchronous = FULL` | 114–141 µs | all | 316–392 µs | 35,000–39,000 |
| redb 5.0 | 195–225 µs | all | 392–539 µs | 35,000–37,000 |
| SQLite, `NORMAL`, log synced from outside | 116–130 µs | 19–22 µs | 82–118 µs | 33,000–36,000 |

**Choice.** The last. It is no faster, but it is the only one in which the time locked does not grow with the disk's sync time, and a
handheld's flash is far slower than this disk. A full disk also fails the write itself, before anything is shown, so there is nothing to roll back.
The price was that the view showed a group a moment before it was saved ([no longer](../bugs/promises-9-shown-before-saved.md)), and that some syncing is still inline: one each time the log starts over, and the end of a checkpoint if writes never pause.

Only reasoned about: a thread that owns the database makes every closure `'static`, and every read wait behind a sync. An async lock
deadlocks as soon as an app stops polling a future that is queued for it. A writer connection behind an in-memory overlay shows cuts that a full disk then takes back.

**Guessed wrong.** The first version let the log grow to 8,000 pages and then cut it back, to make inline checkpoints rare. A durable
commit took 260–396 µs, twice as long as plain SQLite: syncing a file that grows also syncs its size. The log is now reused.

**End to end** (`examples/measure.rs` against `seamline up`; three runs, with the machine's load average above 30):
200,000 four-row sales through one device on one thread were saved in 11.0–13.7 s and synced in 15.6–18.3 s. A device that then watched
200,000 rows held them in 1.6–1.7 s. A sale from held rights took 1.5–10.1 ms at p99 with the device quiet, and 6.6–13.0 ms during that
first sync. The aim is 5 ms on an idle machine, which these runs neither show nor rule out.

At first the driver stored a catch-up's pages back to back. That took 0.4 s, but a sale's median was 7.8 ms (one run). It now rests between
pages, and the median is 1.2–3.4 ms. A sale can still wait for one whole page, so smaller pages are the next thing to try.
