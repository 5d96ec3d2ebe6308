# Bulk work only by credit

**The problem.** A backlog was pushed: 256 groups from each till, checked on arrival, and let into batches at a fixed 16,000 a second. On a machine that could not merge that fast, it stood in front of
every live sale. Each collapse had been answered with [one more rule](a-busy-server.md): smaller batches while busy, lulls, a turn for those that had waited 400 ms, limits that grew. A
[budget for each device](device-budgets.md) then added a second queue. With three servers on one core, the median live sale took 8.5 s while a site returned.

**The choice** was one rule. A small message goes in at once. All else waits, unchecked, in a fair queue, and goes in as earlier bulk is finished. The budget only makes a device skip its turns.

The queue and the limit that this page describes were [later replaced](shortest-first.md), and its open misses explained.

## How much credit

The simulator now charges time for work, so [its scenes](../../testing/sim/src/scenes/bulk.rs) can compare designs exactly. 150 tills return with 36,000 sales, spread over three hosts. This is the longest live tap to gate.

| | fast machine | four times as slow |
| --- | ---: | ---: |
| no limit (the fail point `bulk-without-credit`) | 465 ms | not run |
| a fixed credit of 12 ms, by price (`credit-ignores-turns`; first built in `958d1b7`) | 105 ms | 270 ms |
| **a credit that keeps turns at 12 ms** | 90 ms | 95 ms |

The last drained in 1.46 and 4.6 s, and the fixed one in 1.35 and 4.5 s. A live sale waits for about seven turns, and each turn has three hosts' bulk in it, so no fixed figure suits two machines.
Timing the round trip instead, as LEDBAT does, was not built. It needs a base delay, which a slow disk moves.

Live work is bounded too. With 400 tills selling twice what the servers could merge, a quiet till's longest wait was 285 ms with that bound, and 3.8 s without.

## Gates

The fixed pace had also kept a backlog from outrunning its gates, so the credit falls while most of a site's gates are behind. In a scene whose gates store 7,000 rows a second:

| a gate counts as behind | longest live wait |
| --- | ---: |
| when it is sent a piece instead of a cut (`2b08af4`) | 5.3 s |
| **when a cut has waited 100 ms longer than its quickest round trip** | 2.8 s |

The first lost because a gate that is far behind asks for pieces only about once a second. With no such rule it was 5.5 s. The second is still poor. The credit has a floor, so that no gate can stop a backlog, and three hosts' floors were more than those gates could take.

## Between servers

A pull names what it lacks, large replies have their own link, and a missed batch is named only as the store finishes earlier ones. Live batches pay for themselves, so a backlog shrinks whatever the other lanes bring.
That replaced both limits that grew, and the rule that empty batches weigh nothing. None of this was timed. The scenes for catching up pass, and their fail points are caught.

## On real processes

One region of `offline.toml`: 3 servers, 1,000 devices, 1,000 actions a second, disks in memory. One run each, on a machine that other work kept full, and the lab marked every one as starved. Read them as comparisons at best.

| | backlog safe, s | tap to gate p50; p99, ms | scan to gate p99, s | CPU a sale, µs |
| --- | ---: | ---: | ---: | ---: |
| **two cores a server, 324,000 sales** | | | | |
| the baseline, starved for 23% of the time | 28 | 208; 1,480 | 4.6 | 260 |
| a fixed credit, 28% | 42 | 438; 11,700 | 8.4 | 246 |
| sized by turns, 24% | 30 | 275; 1,740 | 11 | 244 |
| all of this page, with the log and the feeds on their own threads, 10% | 24 | 72; 272 | 7.3 | 269 |
| **one core for all three, 135,000 sales** | | | | |
| the baseline | 50 | 8,520; 28,900 | 24 | 176 |
| one credit for uploads and requests | 48 | 569; 5,480 | 12 | 178 |
| a credit for each | 57 | 407; 12,900 | 13 | 177 |
| and a head start in the queue for tills with no backlog | 44 | 226; 13,900 | 19 | 174 |

**The goals were missed:** 20 s and 250 ms with enough cores, and 500 ms with a third of one. On one core the median fell more than tenfold, but a quarter of sales still took over 500 ms, and we have not found why.
In the last run, 85% of the returning site's slow sales had waited longest for the gate, and the other site's for rights or receipts. The returning devices also took 19 s to be all connected.
The returning gates did not keep up in any run, here or in the baseline. They shared ten cores with everything else, and took 13 to 29 s to catch up.

With 2,100 devices and a core for each server, one server was killed. Then 1,000 devices restarted as 700 came back with a backlog. Outside the fault's window p99 was 120 ms, and in its worst 5 s it was 2.9 s.
That was with one credit, and the baseline was not run.

Offered 24,000 sales a second on two cores, three servers went on confirming 8,200, and no till reconnected. Under the `hostile` benchmark the longest honest wait was 91 ms.

## Wrong guesses

- **One credit for everything.** Greetings and large claims then waited for uploads to come back from the disks. And any turn that had read a row counted as credit coming back, so quick turns raised the credit while merges were slow.
  The scenes did not show it. Requests now have a credit of their own.
- **That a fair queue would always put a live till first.** Its clock moves one turn for each round of all the backlogs, which can take seconds. A till that has had to queue once then waits out the round.
  We took that for the cause of the long waits on one core. A head start for such tills halved the median, and left p99 as it was.
- **No floor.** With a credit of 30 µs, a backlog of single groups drained at one for each round trip, and two seeds failed.

## Scenes that had been loosened

While this was built, the scenes lost their case with one slow host (`5452b74`), the slow machine's limit rose from 7 to 9 s, and the overload's crowd fell from 600 to 400 as its live tills rose from 6 to 20
(`2b08af4`). Then every scene began by gathering the site at its first host (`2059000`). All are back with the limits that they had, and each scene runs both ways. One run, in simulated time:

| | limits: drain; live wait | gathered | not gathered |
| --- | ---: | ---: | ---: |
| a backlog, fast machines | 2.5 s; 150 ms | 1.82 s; 55 ms | 1.76 s; 60 ms |
| four times as slow | 7 s; 150 ms | 5.53 s; 70 ms | 5.57 s; 70 ms |
| one slow host | 70 s; 5 s | 3.06 s; 55 ms | 3.11 s; 60 ms |
| slow gates | 15 s; 3.5 s | 6.26 s; 1.11 s | 6.13 s; 935 ms |
| overload by 400 | 5 s; 500 ms | 4.45 s; 325 ms | 4.45 s; 285 ms |
| overload by 600 | 5 s; 2 s | 4.52 s; 505 ms | 4.49 s; 710 ms, and **devices changed server** |

**An open miss.** The last case, which is the overload as first written, breaks the rule that no device leaves its server. We have not counted the devices, nor found whether they left for the load or to join their site's lead.
`an_ungathered_region_recovers_from_a_larger_crowd` keeps the rule, and is ignored until it passes. Neither case with 600 would meet the 500 ms that the one with 400 is held to.

## Not done

- **A till's hand-backs wait behind its own backlog.** They are groups of the same writer, and marks need those in order. Its claims do pass.
- **TLS handshakes are not on credit,** only the greetings that follow. They have threads of their own, and lowering those threads' priority would slow every failover.
- Sessions that wait for their server to catch up all open in the turn in which it does.
- The credit sees only the store's thread. When servers are short of CPU, the time that other threads take shows only if they interrupt a turn.
- Copies keep their fixed rate, and scans their few pages in each poll.
