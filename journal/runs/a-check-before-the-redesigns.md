# A check of every promise at 7ae7b907, on a crowded machine

It lost no data and gave no wrong answer that any judge found. But it did not pass: three runs of the outside check timed out, and one known bug's case could not tell.
Seeds were from 92168209, and disks in memory. The 32 cores were shared with builds, and the load was 140 on average.

| part | result |
| --- | --- |
| the known bugs' cases | 141 of 142 gone, and one inconclusive |
| attacks | 31 of 31 as they must be. `dead_lanes` and `dead_voter_and_restart` fail, as stated limits. |
| the outside check | 17 of 20 runs |
| the audit's five scenarios, and a default restore | all pass |
| the simulator | 11,568 seeds, none failed. It was stopped after 34 minutes, short of its 20,160. |

## The three runs

They were the first three, seeds 92168209 to 92168211, and ran side by side while the load was 130 to 190. None was run again.

| seed | breaches | the checker's lag after the faults: median, most |
| --- | --- | --- |
| 92168209 | Three new devices were not served in time. One `takings` call answered `unavailable`, which the judge counts under promise 67. | 0.3 s, 1.6 s |
| 92168210 | Three reports on stock failed. | 0.4 s, 5.3 s |
| 92168211 | Two gates had not synced in 60 s. The checker then waits only 1 s for anything, and does not buy the stock out, which accounts for its breaches of 21 and 28. Those of 57 that it printed are keys that only ever got `unavailable`. | 0.4 s, 4.1 s |

The checker is one Python process, which is also the proxy of every link. Its lag is from a server's writing a line of its log until the checker read it. In the last run's logs, servers took each other for dead long after the faults had ended, and turns of under 1 ms of CPU took over 50 ms.
So the likely cause is a starved proxy, which is a partition that nobody healed. That is an inference: the load was about as high during some later runs, which passed.

## The case that could not tell

`cuts-4` starts two clusters in turn, and the second was not well within 90 s. Its rig deletes the servers' logs, so **the cause was not found**.
The same rig then founded 600 clusters of the same commit, under a like load. All were well within 2 s. The rig draws its loopback addresses at random, so a clash with another cluster is possible, and is not shown. Set `KEEP=1` next time.
