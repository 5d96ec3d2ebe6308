# Judging a record

**The problem.** A run has half a million sales and millions of sightings, and we need to know whether any promise was broken.
A judge that uses the store's own idea of order would share its mistakes. So `crates/check` was written from the promises,
`docs/json-lines.md` and `docs/tickets.md`, without reading the store, and sees only what clients saw.

## How it decides

**The record is the traffic, word for word.** A digest made by the recorder would be smaller, but then the recorder would be
deciding what an answer meant. (Reasoned, not tried.) Compression makes up the size.

**States are sets of facts.** The books only gain rows, so a read is a set of facts such as "sold" and "line 1 ended". There is
no order of operations to search for, as a linearizability checker must: every rule is a question about sets.

**What is promised of an edit** follows from its device's disk. Saved edits form a tree, with a new root at a wipe and a new
branch at a rollback. An edit must be in the final state if it has a receipt, if it is on the last branch of a device that is
not away, or if any other device saw it. A request cut off by a kill may show or not, but once it shows, it counts.

**Causes** are a graph of four kinds of edge: a device's own order, what it had been shown before it was asked, the sale that an
edit is about, and the refund that freed a unit. For each view, each new fact starts a walk back through its past, and all that
the view covers there must have been shown. Views only grow, so each visits a node once. Two other ways were only reasoned about.
Vector clocks need 3,000 entries for each of 500,000 edits. Direct causes alone miss those that run through what a view does not watch.

**Clocks** are compared across hosts in only two places, with their stated uncertainty: nothing shows before it was asked for,
and no unit is resold before a refund was asked for. Reads are also final by the time of `quiet`. All else uses one device's own times.

**Silence is not a pass.** Every check is counted, and a missing final read or audit is a gap that fails the record.

## Cost

A generated record, not one from a real run: 500,000 sales, as many preloaded and as many refused, and 8 million sightings on
2,750 watches; 1.6 GB in 11 million lines and 8 files. One run each, on a 32-core machine that others were loading.

| | wall | CPU | memory |
| --- | --- | --- | --- |
| first version | 63 s | 122 s | 2.8 GB |
| parsed lines freed by the thread that parsed them | 15 s | 60 s | 2.2 GB |

The guess was that the walks would be the cost. They are the largest single item in the profile, but run on all cores. The wait was
the one thread that builds the history, fighting the parsers for the allocator's locks. That thread still sets the pace.
Walks cost watches times edges, so a larger fleet should record a sample of its watches. [A later change](../runs/verdict-at-full-size.md) replaced most of them.

## What it cannot see

- States between two events, and watches that were not recorded. Such a watch also hides the causes that came through it.
- A tear between two watches of one device, since nothing ties their events together. Only `audit` sees all four books at once.
- The past of an edit whose answer was lost, or of a line's end that two devices both made, beyond the sale that it is about.
- Whether a receipt was really on two disks, unless a fault then takes one. Nor whether a starting server voted too early, unless a client got a wrong answer by it.
- Which replica answered a `fetch`. The verdict only says through how many servers the digests were read.
- Whether a refusal to sell was justified: that is the lab's `false_refusals`.
- Plain `commit`, `spend` and `rows` traffic, beyond digests and [the final counts of counters](double-faults.md), and stock that is withdrawn. Sets and removed keys are left to the simulator.
- Whether an item that `stock` leaves out as wholly free exists at all.

It makes no allowance for two servers that lose their disks at once, beyond a note in the verdict, nor for a device rolled back
together with its witness. The promises exclude both, so violations in such a run need a person to read them.

## Refunds by place, and passes for several days

The checker's facts were of whole lines and of one gate list, so a recorded run could use neither. Giving each rule a case for part of a line would have touched a dozen of them.
Instead, once the record is loaded, a sale that anyone asked to refund by place is [split into places](../../testing/check/src/load/parts.rs), and the rules hold for each as they did for a line. Other sales cost what they did.

That showed a fault in the events. A watch said `ended` of a line when one place of four had been refunded, so an app could not tell that from a void ticket. Such a refund now comes as `ended_places`.

The lab's tills do neither, so [a process test](../../testing/system/judged.rs) records a short festival that does. Its record passes, and ten doctored copies each break the rule that they should.
