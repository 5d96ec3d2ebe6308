# rollcall-7: a doubt about stock waits for a till that was revoked long before

**Found by** the test pass over the recovery.

**How it showed.** After lost history no stock was granted until the operator gave the flag.

**Cause.** A ruling has no date or position.

**Fix.** None built. Excusing every revoked till would sell twice what one sold in the lost history before it was revoked. It takes a record of where in each lane the revocation came, and there was no time for that.

**Test.** The case `rollcall-7`, which is expected to fail.

**Since closed:** [only an operator ends a doubt](../decisions/ending-lost-history.md).
