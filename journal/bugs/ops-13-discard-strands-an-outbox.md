# ops-13: `discard` gave up an offline till's sales with no flag

**How it showed.** A till sold offline, and was revoked and discarded. Its quarantine was empty, so no flag was needed. When it came back, nothing could take its outbox.

**Cause.** No server can know what an outbox holds, and a discard was final.

**Fix.** A discard deletes nothing, so it need not be final. `reinstate --accept-selling-twice` undoes it, and the quarantine and the outbox are merged. The flag is for units that were released meanwhile.
Asking for a flag on every discard was weighed. It would have stopped every script that discards an unused token or a thief, and brought no sale back.

**Test.** `unsafe_commands::a_sale_in_the_outbox_of_a_discarded_till_is_not_lost`.
