# ops-7: `replace` went on although its drain was called off

**How it showed.** `drain --cancel` was run while `replace` was waiting, and said "Done". `replace` still removed the server and shut it out, once the moves that had begun were over. If they could not end, it waited for ever.

**Cause.** It watched only for the server to be empty.

**Fix.** It fails once the placement no longer has the drain, and the server has a duty left. So does `add-server` if its server is no longer a member.

**Cost.** None.

**Test.** `procedures::a_replacement_ends_when_its_drain_is_called_off`. The case of `add-server` has none.
