# shop-1: "sold out" although a silent host and one other server had the refund

**Found by** a model's check of a web shop's record.

**How it showed.** One region lost its uplink, with one host of each site. Customers elsewhere heard `sold_out` of a unit whose refund had its receipt there, and a pending sale of it was declined for good.

**Cause.** Routers had a rule of their own, which asked whether *most* hosts of a site were silent. A receipt takes one host and any other server.

**Fix.** That rule is deleted. Routers go by a census that their server keeps going: see [one rule](../decisions/one-rule-says-all.md).

**Test.** The case `shop-1`, and the fail points `sold-out-needs-no-census` and `census-counts-the-departed`.
