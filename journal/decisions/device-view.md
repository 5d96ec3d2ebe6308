# The device's view: folded edits over layered shapes

The options here were reasoned about, not built. A property test (`crates/device/tests/scripted/model.rs`) holds the result to its
definition: the last cut, with the device's later groups replayed on top.

**Own groups.** Replaying the outbox at each read is quadratic for the rows that matter most: a right that sells all day is edited by
every sale, and read by the next. Storing the merged rows as well would double a commit's writes, and could not tell which part of a
counter a cut has covered. So each row's uncovered edits are *folded* in memory into one sum, two sets of units and one write per run, and unfolded as marks
cover them. Only watched rows are kept, so blind writes cost no memory. The price: opening, and adding or dropping a shape, read the whole outbox.

**Catching up.** Copying 200,000 staged rows into place would stop the till for as long as it takes. So a shape's rows are a stack of layers, the cut
only changes the stack, and layers are merged or deleted 200 rows at a time afterwards. Overlapping shapes store a row twice, which is what makes dropping one trivial.

**Live queries.** Pushing rows needs an unbounded queue or a blocked sync when the consumer is slow, and a snapshot under the lock stops commits. So a change
only notes stale keys, at most 50,000. The consumer reads them 512 at a time while more become stale, and takes delivery at the first instant
when none is. That is a consistent state without a snapshot.

**Guessed wrong.** The stock report first took "sold" to be whatever was neither free nor held, over a paged read. In its first run against real servers, a loan
of 50,000 units was handed back between two pages and was reported as sold. It now checks each item's totals against its loans, and reads again those that disagree.
