# What shares the store's thread with the merge

**The problem.** One thread does a server's merging, checking, deciding and sending, and the aim was three times the groups a second. This entry is about all but the merging. **It took about a tenth off a lead host's thread, so the aim is missed.**

Every figure is from one run, on a machine whose other work kept over a hundred threads runnable. One build's rate moved by a third between runs. So steps are judged by shares of a profile, with the merge, which they do not touch, as the yardstick.

## The profile

Shares of the thread, in percent, at `064f7616`:

| | one hot site's lead, overloaded | 8 sites, 9,000 sales a second | a lead while a site returns | 30 servers, nearly idle |
| --- | ---: | ---: | ---: | ---: |
| the thread was busy for | 82 | 66 | 44 | 8 |
| opening and merging | 32 | 44 | 19 | 6 |
| devices' messages | 32 | 15 | 15 | 5 |
| of that, checking uploads | 20 | 10 | 6 | 1 |
| seams, and their reading of each step | 26 | 20 | 23 | 20 |
| of that, deciding | 16 | 8 | 9 | 1 |
| cuts and receipts | 5 | 5 | 12 | 4 |
| sleeping, and waking other threads | 1 | 7 | 15 | 18 |

The profile is flat: each of those parts is dozens of functions.

**The floor.** An upload must read its right, and a decision its books, both at the latest cut. At the hot lead those two are 23% of the thread. So with no cost for anything else, the merge included, one thread could do about four times as much.

## What each step gained

| step | measured at | before | after |
| --- | --- | ---: | ---: |
| A sale's right is read once, and not three times | the hot lead: checking uploads, for each 100 of merging | 63 | 55 |
| The feeds [vet](../../crates/sync/src/sessions/vetting.rs) uploads: limits, bylines, permissions, remarks and prices | the same | 55 | 38 |
| Two rows of the root are read again only when a step changes them | the hot lead: share of the thread | 1.2 | under 0.1 |
| Routers [rest](../../crates/seam/src/roster.rs) between their timers | 30 servers: share of the thread | 6.8 | 3.8 |
| The links follow the cluster map when it changes, and at ticks | the same | 3.0 | under 0.3 |
| A shape's changes are searched from the newest; feeds and uploaders are found by a hash | | about 1 each | not measured alone |

The hot lead's thread took 2.43 times the CPU of a follower's at first, 2.28 times after the smaller steps, and 2.23 times with vetting. Its feed threads took no more than before. With 30 servers the thread went from 68 to 61 ms a second, on a build that also merges [on several threads](../../crates/server/README.md#a-large-step).

**Why vetting refuses nothing.** A feed knows neither the editions that a device has lost, nor whether its groups will be parked as they came. So it only attaches findings to a group that passes as it is. The store checks any other itself, and also any whose cluster map has been replaced meanwhile. Refusals, and their order among a device's messages, are as they were.

## The standing census

With 30 servers and 400 actions a second, its own functions are 6 to 8% of the store's thread, or 0.5% of a core. Each question also has the log send the store a summary, and each question and answer wakes both.

A whole server took 0.15 of a core at `08710cd7`, and 0.18 at `064f7616`. That bounds the census, with all else that is new, at 0.035 of a core. We left it. Its messages could ride with gossip, but a customer's census sends the same ones, and would then wait up to two ticks longer.

## Wrong guesses, and what was left

| guess or option | finding |
| --- | --- |
| Decoding, seals and encoding are on this thread | The feeds had them already. What was left that needs no state was 5% of a hot lead's thread. |
| The seam log's writes are on this thread | They are buffered. The `write` calls in the profile wake other threads. |
| A returning site fills its lead's thread | With 35 s of backlog from 290 devices it was 44% busy. |
| Reading the thread's CPU clock only every eighth turn | It would save up to 1%, but one wait for a core then hides the inbox's phase for all eight. The commit "Read the thread's CPU clock in every turn after all" takes it back. |
| Emitting a leader's own decision without decoding it | About 1%, for a second copy that must be proved equal to the committed one. Not built. |

## What stands in the way

`limits-site-returns.toml` had a p99 of 204 ms in one run, against a limit of 150. Its servers were starved for 11% of the time. Of its sales over 250 ms, 61% waited longest for rights and 39% for their tills, and none for a receipt or a gate. `peak.toml` was not run.

At the hot lead, deciding is now a fifth of the thread and checking an eighth. Both read the latest cut, which only this thread may do, and the merge changes it in place. The next step is a cut that other threads can read while the next is merged. Each seam's leader could then decide on a thread of its own. That was not built.
