# tickets-12: the gateways `web` and `web/eu` shared keys

**How it showed.** After the key `eu/1` at one, the first use of `1` at the other was `key_reused`.

**Cause.** The name and the key were joined with a `/`, which both may contain.

**Fix.** A `/` or `%` in the name is escaped. A first form refused such a name, which would have stopped an enrolled gateway with sales in its outbox.

**Cost.** The rows of a gateway with such a name move, which is part of the format.

**Test.** `no_two_gateways_share_a_key`, in `gateway/once.rs`.
