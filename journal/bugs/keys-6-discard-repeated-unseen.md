# keys-6: a discard was repeated while its quarantine could not be seen

**How it showed.** A stolen till's sales were accepted, the rest was discarded, and every disk was rolled back. The first command ran before the hosts of the till's site were up. It repeated the discard, so those sales could never be accepted again.

**Cause.** [ops-5](ops-5-restore-keeps-discard-without-accept.md) looked for a quarantine only at the homes that were served.

**Fix.** While a home is out of reach, a device that no other home lists may have one there. It is only revoked, and the command says so.

**Cost.** Such a device must be discarded again by hand, even if it had nothing in quarantine.

**Test.** `procedures::a_discard_is_not_repeated_after_a_rollback_while_its_quarantine_is_out_of_reach`.
