# A busy till

**The problem.** In `workloads/busy-tills.toml` one box office makes 138 actions a second. It fell behind and stayed there: even a note took over a second. A fifth of its actions are refunds and upgrades, which [ask a server](a-tills-questions.md) before they act, and each kept the one turn of all calls for 60 ms or more.

## Which calls wait

| option | outcome |
| --- | --- |
| One turn for all calls | That was the bug. |
| Give the turn up for a question | A void and then its takings go out of order on a sound link. Not built. |
| Calls conflict if they name the same sale or item | Not built. One or two upgrades are always asking, and most baskets have the most popular item, so the queue would stay. |
| **The same sale, or units that may not be enough for both** | Chosen. While the till holds enough for both, two calls commute. |

A refund has no items in its subject. Its units go to the seam, and a claim for them raced that before too.

Three orders needed more than a conflict of names.

- `sell`, `void`, `sell`: a void reads the last sale as it starts, so later sales wait until then, and no longer.
- `sell 1` asks, `sell 2` passes it, `void 2`: a sale that was passed in its turn does not become the last.
- `reserve`, `cancel`, and a sale of that seat: calls that waited for the same one start in order.

## What was left

With that alone, upgrades on the busy till still took 156 ms at the median, and refunds 96. A reply waited for the sync of the cut before it, so that a later group could not outlive that cut. A busy till's disk is always in a sync, so that cost one and a half of them, and an upgrade asked twice.

The group that follows such a question is behind the cut in the journal, so its own sync does the same. These replies now wait for nothing, and an upgrade's two questions go together. An app's `fetch` still waits, since the app may act on it in its next run.

## Measured

Times are in ms. The first two rows are one run each of 20 s, with three syncs for a group, on a host that was 92% busy. They show only that the queue is gone.
The last two are 30 s on seeds 7101 to 7103, in turns, on a quiet host of 32 cores, with two syncs. The servers had no cores of their own, and were starved for 7% of each run. No run had a violation, and those six had no false refusal.

| build | tap to gate, p99 | live answer, p99 | an upgrade at the two busiest tills, p50 |
| --- | --- | --- | --- |
| `2eb13f9b`, busy host | 1,774 | 1,706 | |
| calls by subject, busy host | 379 | 436 | 262 |
| calls by subject (`437648b4`) | 143; 138; 142 | 165; 166; 166 | 156; 156; 156 |
| and quick questions (`7d3f08c6`) | 141; 138; 140 | 80; 81; 81 | 55; 56; 56 |

The busiest till uses about a fifth of a core, with no one hot spot. Its sales take 9 ms longer than others', which is the wait for the sync before theirs.
