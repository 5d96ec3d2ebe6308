# A final refusal follows all that its till had seen

**The problem.** A decline is for good, but a claim is small and overtakes its causes. Three places can hold a refund back: the till's outbox ([seam-11](../bugs/seam-11-pending-sale-ahead-of-its-refund.md)), the site's uplink
([ledger-1](../bugs/ledger-1-declined-by-an-older-state.md)), and the site's seam, which checks the refunds of open loans and takes those of its slices. The third was found by reading, and then shown on processes.

**Options.** Only the last was built. The others were judged on paper.

| option | against |
| --- | --- |
| Start no pending sale until the outbox is empty. | A busy till's never is. It mends only the first place. |
| Hold every request until the leader has its router's cut. | Each grant would wait for the lanes, and a site with a backlog could buy nothing. |
| Have the check behind `sold_out` wait for that cut. | It would slow every loser of a rush, although a refund of that very item is rare. |
| Delay only refusals, each where the refund is known. | Three small parts in place of one. |

**The choice.** The wallet puts off a refusal that may have preceded its own return. A router puts it off while its cut has an unfinished refund of the item, and tells a waiting customer `none_now` in place of `sold_out`.
The leader keeps a final refusal until its cut includes the one that the request first came with. Grants wait for none of this.

**Cost.** Each message of requests has a cut's position, from format 35. Declines, withdrawals, deletions and a seam's `closed` wait for their site's backlog. A router stops waiting for a refund after 60 s if its seam is deciding other things, since a seam may postpone one for good.
It also forgets those that it knew of when it restarts. So if it restarts while its site's seam is down, a pending sale can still be declined ahead of a refund. Nothing was timed.
