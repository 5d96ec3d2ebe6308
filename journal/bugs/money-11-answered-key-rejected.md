# money-11: an answered key got a 422 after a restart without `--write`

**Found by** a model's test of payments and gateways.

**How it showed.** The repeat of a confirmation was `rejected`, so the shop would reverse the charge of a sale that stands.

**Cause.** Four routes each checked the edits before they looked for the answer.

**Fix.** `Once::answer_in_turn` checks them, for a new key only. A gateway whose role has come to only read had the same fault, and now says 503.

**Tests.** `money-11` in `test_gateway_repeats.py` and `test_gateway_door.py`.
