# escrow-4: a seam that decided at a lost cut waits for a force (partly fixed)

**How it showed.** In the case of [recovery-8](recovery-8-lost-cut.md) in which a busy cluster crashes, and one batch is then bad in every log. The till is let in and a backup can be taken, but the stock seam stays `taking_over`, and its leader is not repaired.
After `force-seam` all 600 of the till's rows were there, its seat was sold once, and the other seat could be sold.

**Cause.** There are two. The voters forget a decision once a cut in memory has it, so after such a crash it may be in no seam log, and in no batch that can be merged.
And one that they still have was made at a cut which is lost. A leader emits a decision only after that cut, and decides nothing until it has emitted all.

Both come to this: a voter made its memory of a decision durable, and not the cut that the decision rests on.

**Fix.** Every record of the seams' log [carries](../../crates/seam/src/past.rs) the batches that its server has merged since the record before, unless a checkpoint has them. So the record of a decision has the rest of that decision's past,
and the record which forgets it has the batch that emitted it. A start hands those batches to the lane log, which appends any that it lacks, and its peers pull them. A file of the seams' log stays until a checkpoint has its batches,
and the state then keeps them, by [limits-4](limits-4-damaged-logs.md).

The decision's cut is then not lost, so nothing is decided, frozen or guessed, and the books need no new case. Edits from after the seams' last record can still be a [lost cut](recovery-8-lost-cut.md). No grant is among those, so no unit goes on sale again.

**What we tried before.** Each way to go on *without* that cut can give a seat two tickets.

- Keep the decisions, and emit them again once the leader is stuck. We built that, and ran it on real processes. Either half alone left the seam stuck, and with both the case above mended. But the decisions come without their causes:
  - With a refund among the lost batches, its seat went on sale and was sold, while its first order was still valid. The only alarm was `TicketWithoutStock`, against the honest till. That lasted until the refunding till was back.
  - With a hand-back among them, every host counted a double spend, and the console named the honest till.

  It would have to wait until the tills have uploaded again all that each decision had read, which no decision records. And voters would keep all decisions since a checkpoint, in a memory that they send and write whole. So it was taken out.
- Drop it. That is what a force does. It needs the root's agreement and a new epoch, and units that the decision granted can then be sold twice until their till is back. Today an operator must accept that.
  We tried it on real processes, with the till away. The cluster mended, another till sold its seat again at once, and `DoubleSpend` came when it was back. So servers must not do that by themselves.
- Drop it, and freeze what it may have granted. This was not built. Nobody knows what that is, so it is all free stock. It is also whatever comes back later, since a lost decision may have taken that return and lent the units again.
  The seam would then lead, and sell nothing until an operator releases the stock, which is no less to ask than a force.

**What is left.** The batch may be damaged in the seam logs too, in each voter that had it there, or those voters may have lost their disks. Just after a decision that can be its leader alone. The seam then raises `SeamStalled`, and waits for a force, as before.

If the decision itself is on no server's disk, no system could sell safely. Take any unit that is free in the last cut that is left. In one history the lost decision granted that unit to a till, which sold it and is out of reach.
In another it granted some other unit. The damage covers all that differs, so the servers have the same bytes in both, and must answer alike. To sell that unit is to sell it twice in the first. That holds for every free unit,
so there is no "rest" that could go on selling while what is in doubt is frozen. Only the tills, or a person, can tell.

That argument does not cover a decision which is intact somewhere while one of its causes is not. Its grants could be read, and frozen. That would take a force without an operator, frozen units in sites' slices,
and every seam that lost a decision doing so before any of them leads, since a unit may have passed between them. It was not built.

**Cost.** The seam log's format. A server that is deciding or voting writes each batch a third time, and a decision's sync has up to 256 KiB more to write, or a tick's worth of batches if that is more. A server whose seams are idle writes its batches too, whenever 256 KiB have gathered since a checkpoint: see [kept-2](kept-2-batches-put-the-lull-off.md).
The seams' log holds up to a checkpoint's worth of batches beyond its 8 MiB, and begins a new file more often. [limits-4](limits-4-damaged-logs.md) has a rough figure for both fixes.

**Test.** `a_seam_whose_last_decision_is_in_no_log_goes_on_by_itself` was an expected failure. It now also has another till buy all that it can, and guards the fail points `seam-log-keeps-no-batches` and `rewrite-drops-the-past`.
`seams_go_on_and_sell_nothing_twice_after_every_lane_log_has_rotted` plays random sales, refunds and hand-backs, cuts the power in the middle of a claim, ruins every lane log once or twice, and sells while the tills are away.
On real processes, `a_seam_goes_on_and_keeps_a_seat_sold_although_every_lane_log_is_lost_in_a_crash`.
`a_seam_goes_on_by_itself_although_its_own_logs_have_lost_the_batch_too` was expected to fail, until [K7](K7-decision-outlives-its-cut.md). The scene beside it shows the alarm and the force, and now damages the seam logs too in order to get there.
