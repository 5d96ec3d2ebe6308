# far-12: a new server under a lost region's name blocked the flag

**Found by** a model's test of regions.

**How it showed.** During a roll call the operator added a server with the lost region's name. `give-up-region --accept-selling-twice` then failed with "finish giving that region up first".

**Cause.** The command took any member of that name for a new loss.

**Fix.** While that region's roll call is open, the command goes on with it, and gives no order.

**Test.** The case `far-12`.
