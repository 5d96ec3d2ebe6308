# tickets-13: the gateway's stock routes did not keep the rules of keys

**How it showed.** A repeat had no `Idempotent-Replayed`. The same key with another `scope` was carried out. A 422 stayed under its key for good.

**Cause.** The key went straight to the item's seam, which knows only its own scope, and keeps refusals too.

**Fix.** These routes keep their answers as all others do. The seam still makes the change once, under the key and a count of that key's refusals. The count is on two servers before the next key is used, and a refused key can never take effect.

**Cost.** One more row and receipt for each change, so the answer can be 202.

At first a key whose only answer was 503 could still be used for another scope, although its first change might have been made. Now the gateway saves which request a key is for before it asks a seam, and forgets that only after a definite error.
That costs one more row and one more write to its disk. A new disk lacks that row if it was never uploaded.

**Test.** `gateway_keys::a_change_to_stock_keeps_the_rules_of_keys`.
