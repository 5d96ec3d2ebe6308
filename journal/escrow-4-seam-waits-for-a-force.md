# escrow-4: a seam that decided at a lost cut waits for a force (open)

**How it showed.** In the case of [recovery-8](recovery-8-lost-cut.md) in which a busy cluster crashes, and one batch is then bad in every log. The till is let in and a backup can be taken, but the stock seam stays `taking_over`, and its leader is not repaired.
After `force-seam` all 600 of the till's rows were there, its seat was sold once, and the other seat could be sold.

**Cause.** The voters still have a decision that was made at a cut which is lost. A leader emits a decision only after that cut, and decides nothing until it has emitted all.

**Why it is open.** Two fixes were weighed, and neither was built.

- Emit the decision once its cut is judged lost. It would then come without its causes. It may grant units that a lost hand-back or refund had freed, and the till that still shows them, or their buyer, would have them too.
- Drop it. That is what a force does. It needs the root's agreement and a new epoch, and units that the decision granted can then be sold twice until their till is back. Today an operator must accept that.
  We tried it on real processes, with the till away. The cluster mended, another till sold its seat again at once, and `DoubleSpend` came when it was back. So servers must not do that by themselves.

**Test.** `a_seam_whose_last_decision_is_in_no_log_goes_on_by_itself` is expected to fail. The scene beside it shows the alarm and the force.
