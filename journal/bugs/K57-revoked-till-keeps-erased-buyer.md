# K57-revoked and former-2: erasures missed a revoked device

**Found by** [a check of the last fixes](../runs/a-check-of-the-last-fixes.md).

**How it showed.** An erased buyer stayed in the files of a revoked till that was online, and in the `former-ID` folder of a moved one.

**Cause.** A revoked session could only upload, so it heard of no erasure.

**Fix.** From format 35 it is told the tally, and makes the usual round. It names its runs in `ReadErasures`, and the server derives the writers from the session's id. A plain read would have shown a thief which of others' sales were erased. It gets vouchers only for recorded erasures, since any other would let it have records written.

**Cost.** A revoked device learns when there is an erasure. It stores no tally, so it purges its files at each connection.

**What is left.** It gets no cuts, so its watched rows and its outbox stay. After a restore all its groups are in the outbox: `former-3` is expected to fail. Blanking those was not tried, since the view and the uploads go by them. Its replaced pending rows stay too. An expired or discarded device is told nothing.

**Tests.** The cases `K57-revoked` and `former-2`.
