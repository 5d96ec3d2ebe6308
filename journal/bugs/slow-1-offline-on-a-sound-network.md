# slow-1: customers were told "offline" on a sound network

**How it showed.** With 3,000 devices and syncs of 463 ms, devices changed server 7,915 times, and 31,655 customers were refused as offline. `slow-disks.toml` had 201 moves among 200 devices.

**Cause.** Servers [stretched their own timeouts](../decisions/slow-everywhere.md) when all were slow, and did not tell devices. A device left after 1.25 s without a receipt. The next server had to commit a batch before it could welcome the device, which after 2 s took itself to be offline.

**Fix.** A slow server that knows of no quicker host says so every 400 ms, with `AllSlow`. The device stretches its timeouts by that scale, is not offline while it waits for a welcome, and does not mark its claims as slow ones that should give way. The word lapses when a server speaks for a second without repeating it.
A device of format 33 is kept by `Credit`, while it waits for a receipt. A server says nothing once it or another host is healthy, or if it hears from no other host.

| moves | before | by the neighbours' scale | by the server's own too |
| --- | ---: | ---: | ---: |
| `slow-disks.toml` | 201 | 0 | 0 |
| starved servers, 375 sales a second offered | 1,592 | 743 | 0 |

**A wrong guess.** That the quickest neighbour's scale would do, as it does between servers. But of three starved servers the leader has the devices, and its turns were three times as long as theirs. Its devices left, and were sent straight back.
So a leader that is busy and not degraded has no quicker rival.

**Cost.** A server that is paused while it is slow is left only after the stretched timeout: 2 to 3 s with 500 ms syncs, and 16 s at most. Nothing warns devices of the first long silence, and a device of format 33 still leaves a server that is silent for a second.

**Test.** The scenes in `goodput.rs`, with the fail point `devices-leave-for-no-quicker-host`, and two scripted tests in `failover.rs`.
