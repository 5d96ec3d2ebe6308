# K29: a forced seam's old voters said "sold out"

**Found by** reading, as what was left of [stock-20](stock-20-replaced-leader-says-sold-out.md).

**How it showed.** Two voters were cut off, their seam was forced, and an item was restocked. They went on saying `sold_out`.

**Cause.** They vouched for each other, and cannot tell a force from the death of the rest.

**Fix.** A leader asks whether the servers that it does not hear [could have forced it](../../crates/seam/src/rivalry.rs). If so it says `none_now` or `unavailable`, and declines no pending sale for lack of units. Unlike the earlier attempt, which asked every voter, this leaves one dead server without effect.
It rests on the leader noticing silence within the 5 s that a force waits.

**Cost.** With a host of a scope and any second member silent, or for the root a majority, nobody hears `sold_out`, and pending sales that lack stock wait. Below format 35 a router's check gets no answer then, so its customer waits to the deadline.

That cost was too high, so the rule [was narrowed](encore-3-probe-gets-no-answer.md) to a silent majority. That became sound once [every force needed a majority](../decisions/majorities-and-flags.md).

A force's majority could still fall apart before it had heard of the force, and leave the old voters missing no majority. So the forced epoch now restocks nothing until a majority has its charter, and 2.5 s more.
We did not make the old voters' doubt last for as long as a host stayed silent. That misses a member that hears both sides until just before the force.

**Tests.** The case `K29`, and the last four scenes of `restocks.rs`. Three of those used to require `sold_out`.
