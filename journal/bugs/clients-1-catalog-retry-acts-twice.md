# clients-1: a retried change to the catalog undid a later one

**Found by** the test pass on clients.

**How it showed.** A shop's retry under one key put its price back over a manager's.

**Cause.** The key's row followed in a group of its own.

**Fix.** `set_item` and `delete_item` write it in their own groups. A deletion asks the seam under the request's key too.

**Test.** The case `clients-1`.
