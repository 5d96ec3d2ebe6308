# design-13: an alarm wrote 4500 for 45.00

**Found by** the test passes on screens and on the design.

**How it showed.** "The customer was credited 4500 too much", beside pages that show hundreds.

**Cause.** The alarm printed the ledger's number.

**Fix.** It writes money as the pages do. Its id is still that of the old words, so an acknowledgement outlives the upgrade.

**Tests.** The case `design-13`, and `an_alarm_keeps_the_id_that_it_had_while_its_amounts_were_in_cents`.
