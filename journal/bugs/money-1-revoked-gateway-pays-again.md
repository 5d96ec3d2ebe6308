# money-1: a revoked gateway paid a refund again, with a 200

**Found by** a model's test of payments and gateways.

**How it showed.** One key had two 200s, from a revoked gateway and from its replacement.

**Cause.** Only sales checked for a revocation, and a receipt from quarantine counted as a 200.

**Fix.** `Once::answer_in_turn` gives every new key a 503 once the gateway is revoked or unproven. That is no 422, since the replacement may have answered the key. It replays with a 202. An expired gateway serves on, since its uploads count and no other takes its keys.

**Tests.** `money-1` in `test_gateway_owners.py` and `test_gateway_door.py`.
