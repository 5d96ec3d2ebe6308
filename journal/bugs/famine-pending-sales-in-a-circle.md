# A till's pending sales wait for each other in a famine (open)

**Found by** the simulator, seeds 920903579 and 920903913.

**Cause,** from the traces. A late grant meets part of a pending sale's line, and that basket keeps the units for a turn of up to 80 s. The till takes no other sale's `none_now` as final while those units are reserved.
The basket itself gets no verdict either. In the first seed the seam says `unavailable`, expecting the till to hand back the very loan that the basket holds. In the second the till discounts its refusal, since later baskets are claiming the item.
When the turn ends, the units pass to the next basket, and never go back.

**The attempt.** Routers sent refusals newest first, and did not count hopeless pending claims against smaller ones. Both seeds still failed, so that was taken out.

**To try next.** A pending basket that is put off while it has part of a line, from a grant that it may not keep, should end its turn and hand those units back, and not on to another pending sale. A server's mere timeout must not do that, or slow grants would never add up.
