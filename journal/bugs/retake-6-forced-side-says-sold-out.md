# retake-6: a seam that was forced on the smaller side said "sold out" of what the old voters restocked

**Found by** the test pass over the fix of [encore-3](encore-3-probe-gets-no-answer.md), which caused it.

**How it showed.** Two of five members forced a seam while its other voters ran. Those added ten caps, and the forced side went on saying `sold_out`.

**Cause.** That fix took a host that a force had left out for dead, so that `sold_out` would return after a force even with most members dead.

**Fix.** Such a host counts like any other. That exception had bought the end of a stall with a wrong answer.

**Cost.** While most members are dead, a force does not bring `sold_out` back: `encore-3-majority` is expected to fail.

**Left.** A forced side that hears half of the members still says `sold_out` of what the old voters restock, as it always has. It looks no different from two dead servers.

**Test.** The cases `K29-minority` and `K29-forced-side`, since the smaller side can no longer force.
