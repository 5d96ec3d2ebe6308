# money-2: a gateway and a copy of its folder both owned every key

**Found by** a model's test of payments and gateways.

**How it showed.** A key that reached both sold twice.

**Cause.** Keys go by the device's id, which a copy shares.

**Fix.** [A copy does not start](../decisions/a-copy-of-a-gateway.md) until an operator says that the original is stopped.

**Tests.** `money-2` in `test_gateway_owners.py` and `test_gateway_door.py`.
