# seals-1: a claim that had just been granted was refused when its till sent it again

**How it showed.** Seals add a frame to each grant, which moved the simulator's dice. The scene `nobody_hears_sold_out_from_a_router_that_is_behind` then heard "none now" for the one unit that its own claim had been granted.

**Cause.** The router forgot a claim as soon as the seam answered `Granted`. Behind a slow link, the till sent it again before its server's cut had the loan. The cache showed no unit free, so the copy was refused.
A server that does not host the seam's scope never has that loan, so there the window lasted until the right reached the till.

**Fix.** A router remembers the claims that it has seen granted for five seconds, and refuses none of those.

**Test.** That scene, as it was.
