# starts-1: a second shut-out made gates believe a stolen key again

**How it showed.** Server 3 was shut out, and gates refused all its badges but those on the roll. The cluster was later restored, and `shut-out 3` was run again, as the runbook advises for some devices. Shutting out a new server with the same id would do as well.
A gate that had heard all of this then admitted a code that was forged with the old key and a used token, whose enrolment at another server the restore had lost. Before the fix of [trust-3](trust-3-badges-on-a-servers-word.md) it refused that.

**Cause.** A gate takes a badge that is not on the roll if a restore came between the making of its issuer's key and the shut-out, since the roll may then lack honest tills. But only each server's *last* shut-out was kept, so the second made it look as if the restore had come first.

**Fix.** Every shut-out is kept, and a key is judged by the first that covered it.

**Cost.** A few bytes for each repeated shut-out. In JSON, `distrust.servers` is a list of issuers, where it was a map. If a home was silent at the first shut-out, and a restore then lost one of its tills, gates refuse that till's codes until it is reinstated, as they did before trust-3.

**Test.** `stolen_servers::a_second_shut_out_after_a_restore_gives_the_key_no_credit_back`.
