# A recall too large to commit, and two answers that came too soon

## The recall

**The problem.** In a hostile review, one device took 200,000 loans of one unit, and had them recalled. One decision rewrote them all, and outgrew a frame. The seam committed nothing more, for over
115 s in one run, and still showed as leading.

A decision now stops recalling after 1 MiB, and the next goes on. It acts on at most 64 versions of one return, and waiting claims respect its size too. A leader reports how long its decisions
have failed to reach its cut, and `SeamStalled` pages on that.

A device may also have only 10,000 open loans of an item. Only the last of these options was built.

- *Count rights at the device's server.* A till can use a right up without closing its loan.
- *Keep a count in a row.* It is one more write for every grant and every closing.
- **Count in the leader's memory, once an item has 10,000 open loans.** Most items never do, and pay nothing.

**Not bounded:** an item's own row, which lists its free units. Scattered refunds can make that as many runs as half its stock. (It is [in pages](size-of-a-decision.md) now.)

## "No such item"

An outside test saw 5 of some 575,000 sales refused as `unknown_item` after the item's creation had been acknowledged. We found the cause by reading, and did not replay those runs. A desk
never says this by itself, but a leader sent refusals at once. One that has been paused or cut off, and replaced, goes on believing that it leads for a moment, and lacks what its successor created.

That refusal now waits for a decision to commit, an empty one if need be, which a replaced leader cannot do. The same goes for an unknown seat. Other refusals are as prompt as before.

## A refund before its sale

A refund freed only what the right showed as sold, and was then forgotten. We had assumed that whoever refunds has seen the sale in a cut. But a customer can carry the token from an offline
till to an online one. The home's seam now keeps such a refund until the right changes. Refusing it was no option, since the refunding device may be offline too.

## Rights that were granted in thousands of runs

A right and its loan keep every run of units that they were granted in. A device that hands back every other unit is granted the gaps next, and can do that again and again with the same units.
Reading found three ways to spend that in one turn. None was timed before its fix.

| the device sends | what was rewritten or read | now |
| --- | --- | --- |
| one group that sells a unit of each of 1,024 such rights | every right, whole, at every host | A group's rights may have 65,536 runs, besides the one with most. The library splits hand-backs to fit, and refuses such a sale itself. |
| small returns or refunds that name such a right, and change nothing | its loan or its right, for each, in one decision | What a return reads counts towards the decision's size. |
| a claim that starts a recall | up to 10,000 such loans | A device's open loans of an item may have 512 KiB of runs between them. |

Capping the runs of one grant would have closed all three at once. But a cap that mattered, at 1,024 rights a group, is a few dozen runs, and a coach party's order of a much refunded item has more.
