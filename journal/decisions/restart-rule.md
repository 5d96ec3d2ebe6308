# The restart rule

**Problem.** A voter may come back with an old or empty disk, and cannot tell. Raft assumes that this never happens.

**The rule.** At every start, a voter asks both others for their term and their whole log, in answers tied to that start. It takes the highest
term and the most recent log, its own included, and does not vote in that term. Taking the log, instead of waiting for a leader to send it,
means that a leader's belief about what this voter holds stays true, and that three starting voters need no leader to recover.

**The check.** `seam/raft/model.rs` runs the production rule under a small model of Raft, in Stateright. Every message stays deliverable for
ever, to any life of its addressee. A crash may leave the disk intact, empty, or holding any log that a leader had sent.

| rule | terms | entries | crashes | disks lost at once | states | result |
| --- | --- | --- | --- | --- | --- | --- |
| trust the disk | 2 | 2 | 1 | 0 | 82,380 | safe |
| trust the disk | 2 | 2 | 1 | 1 | | broken |
| ask one other voter | 2 | 2 | 1 | 1 | | broken |
| ask both, as first written | 1 | 2 | 2 | 1 | | **broken** |
| the rule | 2 | 2 | 1 | 1 | 927,141 | safe |
| the rule | 2 | 1 | 2 | 1 | 2,654,372 | safe |
| the rule | 1 | 2 | 3 | 1 | 1,447,808 | safe |
| the rule | 1 | 2 | 2 | 2 | | broken |
| the rule, run once | 2 | 2 | 2 | 1 | 25,993,140 | safe, 44 s |
| the rule, run once | 3 | 2 | 1 | 1 | 39,402,838 | safe, 75 s |

All but the last two run in the tests, in about five seconds. The model leaves out pre-votes, compaction and unsynced writes. Those are in
`seam/raft/tests.rs`, which runs the real library under random faults (300 seeds in the tests; 15,000 once, all clean), and in the simulator.

**What we got wrong.** We had argued on paper that old messages were harmless, because every vote goes to a candidate that has stored the term.
The checker found the gap, with two disks lost one after the other:

1. A campaigns in term 1, loses its disk, and recovers in term 0. Its request is still on its way.
2. B gets the request and votes for A. Then B loses its disk, and recovers in term 0, since nobody remembers term 1.
3. A campaigns in term 1 again, and B's old vote elects it. C campaigns in term 1 too, and B votes for it.

So a vote now names the start of the candidate that asked for it, and counts for no other.

**What it tolerates.** Any number of crashes, of any voters at once. And any number of old or empty disks, one at a time: from the loss until
that voter has applied the rule and synced, the other two must keep theirs. With two voters the same holds. A lone voter has nobody to ask.
Two *empty* disks beside a used one are noticed, and the seam stays paused unless a voter is started with `--found`. Two *old* disks are not noticed.

**What it costs.** With one voter dead, restarting another pauses the seam until the first is back or replaced. Held rights still sell.
