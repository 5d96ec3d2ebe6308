# K10: a 202 whose sale is on one silent server

**Found by** a reading of the manual.

**How it showed.** The manual said that a gateway on a new disk sells such a retry afresh, and that both sales then stand.

**Cause.** The sentence was older than the rule that a new disk under a used name [hears from every member](keys-2-answer-on-no-server-in-reach.md).

**Fix.** None to the code: the gateway waits for that server, and then repeats the first answer. The manual now says so. A sale that reached no server is lost with the disk, so its retry makes the only one.

**Test.** `sibling_gateways::a_new_disk_waits_for_the_one_silent_server_that_has_a_202`.
