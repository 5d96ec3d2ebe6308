# escrow-4: a seam that decided at a lost cut waits for a force (open)

**How it showed.** In the case of [recovery-8](recovery-8-lost-cut.md) in which a busy cluster crashes, and one batch is then bad in every log. The till is let in and a backup can be taken, but the stock seam stays `taking_over`, and its leader is not repaired.
After `force-seam` all 600 of the till's rows were there, its seat was sold once, and the other seat could be sold.

**Cause.** There are two. The voters forget a decision once a cut in memory has it, so after such a crash it may be in no seam log, and in no batch that can be merged.
And one that they still have was made at a cut which is lost. A leader emits a decision only after that cut, and decides nothing until it has emitted all.

**Why it is open.** Each way to go on without an operator can give a seat two tickets.

- Keep the decisions, and emit them again once the leader is stuck. We built that, and ran it on real processes. Either half alone left the seam stuck, and with both the case above mended. But the decisions come without their causes:
  - With a refund among the lost batches, its seat went on sale and was sold, while its first order was still valid. The only alarm was `TicketWithoutStock`, against the honest till. That lasted until the refunding till was back.
  - With a hand-back among them, every host counted a double spend, and the console named the honest till.

  It would have to wait until the tills have uploaded again all that each decision had read, which no decision records. And voters would keep all decisions since a checkpoint, in a memory that they send and write whole. So it was taken out.
- Drop it. That is what a force does. It needs the root's agreement and a new epoch, and units that the decision granted can then be sold twice until their till is back. Today an operator must accept that.
  We tried it on real processes, with the till away. The cluster mended, another till sold its seat again at once, and `DoubleSpend` came when it was back. So servers must not do that by themselves.
- Drop it, and freeze what it may have granted. This was not built. Nobody knows what that is, so it is all free stock. It is also whatever comes back later, since a lost decision may have taken that return and lent the units again.
  The seam would then lead, and sell nothing until an operator releases the stock, which is no less to ask than a force.

**Test.** `a_seam_whose_last_decision_is_in_no_log_goes_on_by_itself` is expected to fail. The scene beside it shows the alarm and the force.
