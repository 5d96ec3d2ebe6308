# voters-1: where a commit took over five seconds, pending sales that had to be declined stayed pending

**How it showed.** Two simulated seeds of some 7,500 broke "work goes on": 1047500155 at `97ff130`, and 1047400283 on a build made while [forcing-2](forcing-2-replaced-proposal.md) was being fixed.
Every sync took up to 2.9 s. A till with several pending sales of an item that was sold out, or nearly, heard `unavailable` for over two minutes. Nothing was lost or sold twice.
A third, 12000000033, failed in the same way just before the fix: the leader refused every try of one sale, too late for its router.

**Cause.** The refusal of a pending sale waits at the leader for a commit. A router pursues one copy of a claim for 5 s, and dropped an answer that came later. So the till never heard one, nor learnt to wait longer, as it does from a late grant.
The leader keeps a slow commit as proof for the till's next try, but only one for each till and item. The till's other sales then started a new decision, and `none_now` waits for that too. It went on for as long as the disks were slow.

The bug is older than the fix of forcing-2, whose extra sync only made such a commit likelier.

**Fix.** A router that gives up a pending sale's claim [remembers whom it was for](../../crates/seam/src/router/overdue.rs), for 80 s, and passes a late refusal on. That ends the sale, or lengthens its next turn.

| option | why not |
| --- | --- |
| Keep a proof for each sale | Tries have no name in common. And `none_now` would still wait on any seam that is busy. |
| Pursue a pending claim for longer | The first turn lasts 5 s, so the till would still learn nothing. And the leader would grant to tries that had ended. |

**Cost.** Up to 8 MiB for each router, while its seam is slow or down.

**Test.** The scene `pending_sales_are_declined_although_a_commit_outlasts_their_claims`, with the fail point `late-refusal-is-dropped`.
