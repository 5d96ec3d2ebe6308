# The seam has no state of its own

**Problem.** A seam owns up to two million items. The usual way to use Raft gives it a state machine, with its own store, snapshots and
snapshot transfer. But its grants must also reach devices in cuts, after the refunds that they reuse, and operators must be able to read the
stock. So the same facts would be kept twice, and would have to be kept in step across crashes.

**Options.** Only the last was built. The others were reasoned about.

1. *Replicate requests, and run a state machine on each voter.* Returns arrive in cuts, and each voter's cut is different, so the leader would
   have to copy returns into the log. Every refusal costs an entry. The policy becomes part of the replicated protocol, so changing it needs care
   in a rolling upgrade. And a wiped voter needs a snapshot of all the items, besides its copy of the scope.
2. *No Raft: a lease on a single writer.* Safety would rest on clocks.
3. *Replicate decisions.* The books are rows. The leader works out a group from its cut and its own decisions in flight, Raft fixes which group
   has each sequence number, and the group goes through a lane.

**Choice: 3.** A log holds only what no cut has yet, which is a few entries, and a snapshot is three numbers. That is also what makes the
[restart rule](restart-rule.md) affordable: a starting voter can be sent a whole log. Only the leader runs the policy, and a refusal writes nothing.

**What it costs.** A grant waits for a Raft round and then for a lane's acknowledgement, one after the other. A new leader must wait for its cut
to catch up before it decides. And the seam stops if the lanes do.

**Measured.** `seamline import` put 2,000,000 items on sale in 24.5 s, its dry run included (three servers from `seamline up`, one run, on a
32-core machine that was busy with other work). Each server then had under 100 MB resident and under 5 MB of seam log.

**A rush.** A desk that goes only by its cut learns that the seats are gone a Raft round and two lane hops after the leader does. So the leader
attaches the item's row to its refusals, and desks go by that while it is ahead of their cut. It also lets a server refuse for a scope that it
doesn't host. In `seam/tests.rs` (the real desks and leader in simulated time, 80 ms apart, with Raft and the lanes as a fixed delay), 200,000
claims at 50,000 a second for 3,000 seats gave:

| desks that host the scope | claims forwarded | decisions | slowest answer | claims after the first 400 ms that waited at all |
| --- | --- | --- | --- | --- |
| 6 of 6 | 6,034 | 17 | 214 ms | 0 |
| 3 of 6 | 6,215 | 17 | 214 ms | 60 |

**What we got wrong.**

- We remembered only the stock requests that succeeded, on the view that a refusal needs no entry. The simulator (3 seeds of 400) refused a
  withdrawal, told the operator so, and then let a late copy of the request succeed. Failures are remembered too now. A refused *claim* can still
  be granted to a late copy, which is harmless: the device hands the right back.
- A desk went on refusing after a refund, until the leader's decision had come back in a cut. In one small lab run, a seat given up 0.2 s before
  the end of a rush stayed unsold, which made 1.9% of the refusals false. A desk that sees a return now lets one claim at a time through.
- The `raft` crate panics if it is told that a snapshot is applied before it is synced. With logs this short, snapshots are routine.
- The rows for finished stock requests, and closed loans, are never removed. A closed loan must outlive any refund of it.
