# shop-5: a gateway took over a minute to find its new hosts

**Found by** a model's check of a webshop's record.

**How it showed.** After `give-up-region`, its first 200 came 25 to 66 s later.

**Cause.** That of [far-11](far-11-gateway-said-not-to-have-called.md), once for each new host.

**Fix.** The same.

**Tests.** The case `shop-5`.
