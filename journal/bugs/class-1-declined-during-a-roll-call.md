# class-1: a pending sale was declined as sold out during a roll call

**Found by** a model's search for more instances of known classes.

**How it showed.** A desk refunded the last cap in its region's last moments, and slept. While `give-up-region` waited for it, another site's pending sale of that cap was declined for good.

**Cause.** Routers asked only about silent hosts and parked groups. After a give-up the site has new hosts, and the refund is on the desk alone.

**Fix.** Routers go by the census, which fails during a roll call: see [one rule](../decisions/one-rule-says-all.md).

**Test.** The cases `class-1` and `stranded-receipts`.
