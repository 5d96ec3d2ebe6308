# A budget for each device

**The problem.** Bounding one message does not bound a thousand. A gate's 32 reads froze two hosts for 6 s, and a greeting of 2 MB took over a gigabyte. Those are now linear, but a device
could still keep a server's one thread busy with legal messages.

| option | why not |
| --- | --- |
| Time each message by the clock. | The simulator cannot replay it, a busy machine blames innocent devices, and a merge comes later and on other servers. |
| Cut the device off, or quarantine it. | An honest backlog can pass any budget. |
| Stop reading its socket. | The inbox may already hold 2 MiB of its messages, and it is outside the simulator. |
| **Count costs, and hold its messages in the state machine.** | Chosen. To everything else it is a slow network. |

None of the others was built.

A message is charged three times at most: for what it says, before it is acted on; for the state that it then read; and for large rows, when its groups are merged. The prices are
round numbers. An edit is 4 µs, and merging one [measured](large-rows.md) 3.5 to 4. A named seat is 0.4 µs, after 300,000 took turns of 78 and 113 ms. The rest are guesses that the benchmark did not fault.
The default of a fifth of the thread lets one device upload about 6,000 sales a second, by those prices.

**Measured** with the `hostile` benchmark, built without link-time optimisation: three servers, one honest till beside the attacker, and a gate on another server. Each attack lasts 3 s. This is one run, on
32 cores with a load of about 14. Times are in milliseconds.

| attack | longest tap to gate | longest turn, in processor time |
| --- | ---: | ---: |
| none | 22 | 1.4 |
| upload: the largest values | 23 | 8.8 |
| upload: the most edits, to new rows | 32 | 10.3 |
| upload: the most edits, to the largest rows | 28 | 16.7 |
| upload: the most edits, each across the spill line | 61 | 49.7 |
| upload: the most dots, out of the most crowded row | 40 | 48.8 |
| upload: sales from the most scattered rights | 29 | 14.8 |
| upload: a frame of edits, over the limit | 23 | 10.9 |
| upload: a frame of empty groups, over the limit | 39 | 13.2 |
| hello: the most runs and shapes, and a frame of bookmark | 17 | 7.8 |
| watch: the largest rows, over and over | 16 | 4.9 |
| read: the largest row, as every key | 16 | 1.1 |
| read: the most prefixes, all of the largest rows | 16 | 1.7 |
| read: the most prefixes, the longest, of nothing | 23 | 10.0 |
| claims: the most, for more seats together than there are | 19 | 18.2 |
| claims: a frame of seats | 72 | 62.6 |
| cancel: a flood | 19 | 8.1 |
| heartbeat: a flood | 16 | 2.1 |
| stock: a frame of seats, from a role that may not | 38 | 10.3 |
| stock: the most seats, from an operator | 17 | 25.8 |

The median was 14 ms throughout. Two earlier runs were worse, and each led to a fix. In the first, at a load of over 300, scattered rights took a turn of 1,243 ms, and a frame of seat maps 133.
In the second a frame of claims took 113 ms, because only uploads were let in by pieces. Its longest waits, up to 180 ms, also included time in which the benchmark was building the attacker's messages.

**Wrong guess.** I meant to charge only in advance. But a group that takes rows across the spill line costs about six times what its edits say, so the merge charges the difference.

**Not covered.**

- The benchmark's gate does not watch what the attacker writes. One that does must download it, and may need a scan.
- Decoding is done on the network threads, before the budget. Scans for a device's shapes take turns, but are not charged.
- Each host keeps its own account, so a device that calls all three gets three budgets.
