# pager-1: a reinstated till sold a released seat, if its host was behind

**Found by.** A model's test of the operator's tools. [seam-1](seam-1-reinstated-till-sells-released-seat.md) had named it as not reproduced.

**How it showed.** A seat was released and sold again. Its first holder was reinstated, and confirmed it too.

**Cause.** The reinstatement travels in the cluster map, and the release in a lane. The till's doubt ended at its first cut from any host.

**Fix.** The doubt ends only with the answer to a census of its home's hosts that the till began after its reinstatement. That costs a round trip, and a reinstated till sells no stock while such a census fails.

**Test.** `scripts/test-cases pager-1`, and `reinstated.rs` among the device's scripted tests.
