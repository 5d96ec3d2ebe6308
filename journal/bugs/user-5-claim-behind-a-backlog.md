# user-5: one photo made an online till refuse stock

**Found by** a user's trial.

**How it showed.** Behind 3 MB on an uplink of 1 Mbit/s, a sale that needed a claim was `unavailable`.

**Cause.** The claim was behind a whole window of uploads in the socket and the network.

**Fix.** [Uploads go in pieces](../decisions/claims-pass-a-backlog.md), from format 36.

**Test.** The case `user-5`, and `pieces::`.
