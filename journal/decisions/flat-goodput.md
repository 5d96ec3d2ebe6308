# Slowness costs time, and no sales

## The problem
With syncs of 300 ms, a site got receipts for 553 of 3,757 sales a second. Servers that shared their cores with busy loops took 225 a second when offered 375, and 80 when offered 4,500.
`scripts/goodput` measures both. Each figure here is one run without LTO, on eight cores of a busy machine. The simulator's figures are from [its scenes](../../testing/sim/src/scenes/goodput.rs).

## Credit is a rate
Credit was a window for commits of about 20 ms. Now the windows, and the waits that count as pressure, grow with the median time from sealing a batch to two disks. Merging is left out, or a slow store would feed itself more.
The live window's floor does not grow, since on a starved machine that would be seconds of work. That window follows the rate of merging, averaged over three commits.

| receipts a second | before | after |
| --- | ---: | ---: |
| processes: 3,750 offered, 300 ms | 553 | 3,722 |
| simulated: 3,700 from 50 tills, 300 ms | 1,456 | 3,712 |
| simulated: 1,500 from 100 tills, 1 s | 122 | 1,589 |

## Uploads have a share
On an overloaded server every upload is bulk, and claims keep the pressure up, so the credit sank to its floor. Simulated servers with a fiftieth of a core, where one sale in five claims:

| each row adds to the last | best rate | at ten times that |
| --- | ---: | ---: |
| before | 161 | 22 |
| a claim earns uploads six times its price, up to the live window | 314 | 38 |
| up to three windows, since messages of many claims had paid for one | 332 | 208 |
| sixteen times, and only while the store is overloaded | 337 | 181 |
| a turn takes about 120 decisions, and not 3,000 | 421 | 247 |
| the same code, with the simulator's costs corrected | 444 | 221 |
| a till with a full window repeats no claims to a slow server | 434 | 393 |

The simulator had first charged 60 µs for each request that a router sent, repeats included. It now charges 100 µs for each claim, and 4 for each request. That change was made while the scene was failing, and did not make it pass.
What is still lost is the time to hear claims that will not be served. On processes, a share of six with no cap gave 281 and 248. All of it gave 316 and 304, at fourteen times that rate.
But a sudden overload still moves devices: 44 to 500 moves among 300. We think that the starved feed thread is why, since its lag is not measured.

**Wrong guesses.** That a larger share would help: the fourth row gained nothing by itself. The time went to the first burst of claims, and to hearing repeats.
A share in proportion to the length of turns was only reasoned about: on a slow machine, bulk would lengthen the turns that let it in.

**Cost.** On an overloaded server most claims go unanswered, and their sales are left pending. That was so before, but now it is by design.

## No thread that serves waits for a directory
Making or deleting a log file synced its directory on the store's or the log's thread. A new name now goes with the next sync, side by side with the data. To lose such a file is no worse than to lose its bytes.
Deletions have a thread of their own, since an idle log never syncs, and a busy one's syncs must not wait. Each is durable before the next begins, and none begins before its successor is durable. A server is `repaired` only once a damaged file is really gone.
That replaced the log's rests between deletions. The simulator's crashes now lose unsynced files, and bring discarded ones back. While slow disks prune, its longest receipt is under 150 ms, where the scene had allowed 2 s.

The store's thread still waits for the disk when a whole layer fills before the last is filed, when it drops a scope, when it deletes a state that was set aside, and once at an upgrade.

## One token bucket
Five accounts had their own arithmetic: budgets, intake, claims, heavy returns and audits. They now share `TokenBucket`. A copy's pace keeps its own, since that is also its clock for silence.
`grep -rE 'const [A-Z_]+: Duration' crates/*/src` counted 232 before this work, which removed seven. Five of those live on as buckets' depths, so only two values are gone.
