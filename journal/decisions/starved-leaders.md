# A starved leader hands over

**Problem.** At full size, five sites missed their p99 because the hypervisor took 30% of their leaders' time. [Health](lead-host.md) did not see it: batches were still safe within 100 ms, and it excuses long turns as load. In another run a lead went back to a starved server in 22 terms.

## What to measure

| option | why not |
| --- | --- |
| How late the log's tick is | Ten samples a second, and a light thread is woken promptly beside a busy loop. |
| A turn's length less its CPU time | It counts waits for a disk, a lock and the server's own threads, which would follow the lead. |
| The share of all time that the store waits | A follower wants less, and so looks better on the same machine. |
| **The store's wait in the run queue and its stolen time, over the time that it ran** | Chosen. The wait is shared out between other programs and the server's own threads, and only the first part counts. |

The first three were only reasoned about. It cannot be part of health, either. On a machine where all are starved alike, nobody would be healthy, and a leader with a bad disk would have no refuge. So neighbours tell each other the figure, and only a gap of three times moves a lead.

## What went wrong

- *The median of five samples, on both sides.* When a spell strikes all servers, one of them crosses the line up to a second before it hears from the others. A leader now takes its own second best against their second worst. This was found by reading.
- *A server on probation goes on telling its last figure.* Once its successor was starved too, the two were alike, and the order of succession took the lead back. If whoever leads is starved, that made 36 moves in 150 simulated seconds. With no probation it makes 20. A server on probation now calls itself starved beside any other, and it makes five.

## Measured

Three sites, three servers of two cores at ordinary priority, 150 devices, 1,000 actions a second. Two busy loops were put on each of one server's cores. This is one run, on a machine with other work.
That server's figure went from about 35% to over 200%, and its neighbours' stayed at 20 to 45. It handed its two seams over within about 5 s. The p99 of tap to gate in each second was 177, 278, 168 and 220 ms before, 209 and 168 while the site moved, and then 133, 136, 131 and 140.
Other work then swamped the whole machine. In a later run that starved all three servers alike, no lead moved. We have no clean run without the rule to set beside these, and none under a hypervisor.

In the simulator no customer waits over 120 ms across a planned move.

## What it costs

A neighbour may then lead twice its share. A server that is well again waits out its probation. If all three have been starved by turns, the lead stays with the last until one probation ends. A quota on CPU looks like other programs, unless the server uses three quarters of it.
