# An entry on a transferred code was not flagged

**Found by** the test pass on clients.

**How it showed.** An offline gate admitted the old code. The rightful holder was then refused and flagged.

**Cause.** A scan named only places, and a transfer keeps those valid.

**Fix.** From format 35 a scan names its line, and the ending of a transfer or an upgrade has its till's clock in the gate lists. A later entry on that line is flagged.
No till sees the gate list, so only clocks can order the two. If they are wrong by more than the time between, an honest entry is flagged. Gates of earlier formats do not flag it.
Letting the new holder in as well was built, and taken out: the test pass on gates got two people in through one online gate with a clock that was two minutes off. So the new holder is a `duplicate` until scanned out, as promise 140 says. Flagging every entry on an ended line would have flagged each guest who upgrades inside.

**Test.** `scripts/test-cases clients-6`.
