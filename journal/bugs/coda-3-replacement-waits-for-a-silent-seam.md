# coda-3: a gateway's replacement takes 10 s to repeat an answer while its seam is silent

**Found by** the test pass over the last fixes of doubts, listings, gateways and the console.

**How it showed.** Each repeat of an answered change to stock took 10 s, although nothing was lost. The answer was right.

**Cause.** Since the fix of second-3, a new disk asks the seam again, because it cannot tell whether history was lost before it.

**Open.** No change was tried. The wait has a use: if the change was lost, the seam makes it again or refuses it in that time. With a shorter wait, a seam that is only slow, as in an election after the loss, would leave a 200 for a change that is not made. That is second-3, a wrong answer. A fix needs the cluster to tell a new disk whether it has ever lost history.

**Test.** The case `coda-3` is expected to fail.
