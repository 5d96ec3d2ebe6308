# quoted-1: `"k"` and `k` were two idempotency keys

**How it showed.** A restock was retried by a client that quotes its key, as the IETF's draft does, and was made twice.

**Fix.** The gateway stores a key without its quotes. Format 33 kept them, so a request first looks for rows under the spelling that it came with, and then under the other.
If format 33 answered both spellings, each keeps its own answer.

**Test.** `a_key_is_the_same_with_quotes_and_without_also_if_it_was_stored_with_them`.
