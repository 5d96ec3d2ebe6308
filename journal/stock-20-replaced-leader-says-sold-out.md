# stock-20: a replaced leader can tell a waiting customer "sold out" after a restock (open)

**How it shows.** Found by reading, and shown by a unit test. A seam's leader is cut off and replaced, and its successor adds stock to a sold-out item. Until the old leader notices, it and the routers that still hear it
tell waiting customers `sold_out`. A router whose link delivers the leader's messages over 2 s late can do the same. No pending sale is declined for it, and each till is told to offer the item again once its server hears the new leader.

**Cause.** "Sold out" comes from the leader's books or a router's copy of them, with no round trip to the other voters.

**What was tried.** [stock-5](stock-5-stale-sold-out.md) has a commit before each refusal of a pending sale, and a lease for routers that are cut off. Neither reaches this case.
A lease cannot, since a leader that was paused answers before it can notice. A commit before each answer would, but only if no router ever answered from its cache. That cache is what keeps a seam's work from growing with the crowd,
which is promised too, and tested. We did not build that.

**Test.** `a_leader_that_can_commit_nothing_tells_no_customer_sold_out`, in `seam/src/tests/final_answers.rs`, is expected to fail.
