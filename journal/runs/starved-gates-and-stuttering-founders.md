# Starved gates, and founders that stutter

Two failures had each been seen once, with no cause. Neither came back, so neither is fixed.

## K71: a gate that is short of CPU

[One gate](dark-gates-baseline.md) had 1,057 of 55,423 rows, and kept losing its connection. The fear was that it began again each time.
Here a device watched 55,000 rows while another wrote 20 a second. Signals stopped and continued it.

| stopped for | then ran for | synced after | calls to servers | MB sent to it |
| ---: | ---: | ---: | ---: | ---: |
| never | | 1 s | 4 | 6.1 |
| 0.5 s | 2 ms | 74 s | 12 | 6.8 |
| 1.5 s | 5 ms | 152 s | 4 | 6.3 |
| 4 s | 10 ms | 237 s | 4 | 6.4 |
| 12 s | 30 ms | 265 s | 4 | 6.4 |
| 35 s | 100 ms | 281 s | 24 | 7.8 |

So a catch-up goes on across lost connections and changes of server, with under 0.5% of the time. That supports lag as the cause. The servers were not starved here, and the lab's run was not repeated.

## K82: a new cluster that was not well

[One cluster](a-check-before-the-redesigns.md) of three was not well within 90 s. Here 100 were founded on a busy machine, and each server was stopped four times as it started, for 0.1 to 4 s. All were well, the slowest after 20 s.

## K96: what servers keep for good

Nothing new was built. Dead lanes and an absent member's fingerprints each have an attempt that failed, in [retiring lanes](../decisions/retiring-lanes.md) and [bounds-3](../bugs/bounds-3-absent-member.md). We found no way round either argument.
