# shift-4-at-once: a revocation missed a move that had just ended

**Found by** CI, in one run of the case `shift-4-till`.

**How it showed.** A till reprinted a ticket, and moved. `revoke` of its old id should have asked for a flag, but said "Done.", and the gate refused the reprint.

**Cause.** A move ended once the former id had synced. But the row that records the move is its host's own group, which is written after the greeting, and no sync of the device covers it.
`revoke` then read that row from one server, whichever answered first.

**Fix.** A move ends once a server shows the row, and `revoke` asks every member in reach. A census would be exact, but takes seconds while servers are silent, and a thief's revocation must wait for nobody.

**A wrong guess.** That the gate had heard of the revocation before some row which keeps the reprint valid. A move writes no such row any more.

**Test.** The case `shift-4-at-once` puts 150 ms between the servers, and failed in every run before the fix.
