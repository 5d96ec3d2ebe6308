# stock-4: a withdrawal was told that free units were sold, for good

**How it showed.** With one site silent for 1.5 s, withdrawing 1,000 of 1,000 free units was refused. Its idempotency key kept that answer.

**Cause.** The leader decided once its wait was over, although a site had yet to reply.

**Fix.** It gives no answer until the sites have replied, or until what is free is enough. Neither "yes" nor "no" is known to be true before that.

**Cost.** While a site is down, a withdrawal that needs its units times out, and the operator repeats it under the same key.

**Test.** `a_withdrawal_gets_no_answer_until_the_sites_have_said_what_is_free`, in `seam/src/tests/final_answers.rs`.
