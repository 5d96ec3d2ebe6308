# Servers that waited for a core while they had one

**Problem.** `server_starved_share` was 0.08 to 0.25 in every run, though a server used about 0.55 of its two cores. Over 0.05, a run does not count.

**The cause.** We traced the scheduler (`perf record -e sched:sched_switch -e sched:sched_wakeup`) for 3 s of half of `peak.toml`: three servers with two cores each, on a virtual machine that was also
compiling at idle priority. For each moment that a thread waited, we asked what the server's two cores were running. Milliseconds a second, for the mean server:

| the thread waited behind | and the other core ran | store | log | feed |
| --- | --- | ---: | ---: | ---: |
| another program | anything | 65 | 58 | 43 |
| a thread of the server | another program, or nothing | 24 | 34 | 19 |
| a thread of the server | a thread of the server | 11 | 13 | 9 |

Only the last row is a lack of cores. `--server-cores` keeps the lab off those cores, but not other programs. And this kernel packs wake-ups onto busy virtual cores: of 1,040 that found one core
idle and the other running the server, 158 went to the busy one. We infer that this is why idle machines showed starvation too, but had none to trace.

We had suspected RocksDB's threads, and the time to wake a halted virtual core. The first waited 3 ms a second. The second is 12 µs a wake, so about 10.

**The options,** tried on those running servers with `chrt` and `taskset`. The worst thread's wait, in ms a second, over the three servers:

| | |
| --- | ---: |
| as it was | 88 to 132 |
| the store and the feed pinned to one core, the log and the syncs to the other | 115 to 185 |
| `SCHED_BATCH`, so that a woken thread never displaces its waker | 478 to 505 |
| only the log in real time | 108 to 251 |
| log, syncs, feed and store in real time | **5 to 9** |

**The choice.** `seamline server --real-time`, which the lab sets when it has cores to deal out. The lab could have raised the whole process, and an older binary with it. But handshakes and
compactions would then hold a core for 100 ms at a time, and only the server knows which threads a sale needs. So **a comparison of times with an older binary includes this**; run with `SEAMLINE_REAL_TIME=false` to leave it out.
With fewer than two cores each, servers now share a pool, since three threads that work side by side on one core are starved by definition. The measure is unchanged.

**What failed.** With only the log raised, one server spent over 300 ms a second in the kernel, and its store's thread gave up its core 82,000 times a second. We take that to be `std::sync::mpsc`, whose ends spin with `sched_yield` for a sender that
was preempted in mid-message. The store's inbox and the requests for syncs now use a lock and a counter.

**Measured** on the same half of `peak.toml`, one run each: the share went from 0.117 to 0.026, and a sale from held rights from 46.4 / 71.1 ms (p50 / p99) to 44.6 / 63.8.

**Three priorities, or one?** With three, a woken log or feed displaces the store about 500 times a second. We switched running servers back and forth every 4 s. With one priority, the store's thread took 230 to 251 ms a second against 245 to 296,
and no thread waited over 6. We kept three: with one, a log would wait for a core whenever the store and the feed were both busy, and a late log makes its neighbours' sales late and moves leads.
