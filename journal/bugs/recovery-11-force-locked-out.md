# recovery-11: the root could not be forced if its last order died with it

**How it showed.** Two root voters agreed an order and died. Three of five servers served, but `show`, `force-seam` and `backup` all said that none did.

**Cause.** A command took no server that knew less than the operator's directory.

**Fix.** Those commands and `vouch` settle for such a server after five seconds, and say so.

**Cost.** Those five seconds, for each such command until the force is done.

**Test.** `a_root_whose_last_orders_died_with_it_can_be_forced_and_gets_them_again`, on real processes.
