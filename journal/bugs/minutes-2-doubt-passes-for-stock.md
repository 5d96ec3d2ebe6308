# minutes-2: a till refused an unlimited item for good after a doubt

**Found by** the check of clients' records, seeds 930108 and 930110.

**How it showed.** Unlisted beer was a `bad_request`, also after the doubt and a restart.

**Cause.** A till that may not read stock asks the seam by a claim. During a doubt every claim hears `none_now`, which the till took for proof of stock, and saved.

**Fix.** That refusal counts as no answer.

**Test.** The case `minutes-2`.
