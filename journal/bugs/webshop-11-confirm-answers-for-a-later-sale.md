# webshop-11: a pipelined `confirm` answered for a later sale

**Found by** the test pass on connectors.

**How it showed.** It said to keep the charge for a cancelled reservation.

**Cause.** It gave up its turn before it looked at how the name stands. So did `cancel`.

**Fix.** With no live reservation, both keep their turns until they have looked.

**Test.** The case `webshop-11`.
