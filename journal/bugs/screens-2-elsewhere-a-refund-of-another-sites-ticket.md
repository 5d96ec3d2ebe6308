# screens-2-elsewhere: two neighbours both refunded a ticket for another site

**How it showed.** With no uplink, two tills that heard each other both paid back a ticket that admits to another site.

**Cause.** Tills hear of refunds by the rows of the gate list, and a hint had only rows of its device's home.

**Fix.** A till hints those rows whichever site's list they are in. A hint names no scope, and the shipped roles may write the same keys in every site, so neighbours take it, those of the earlier release too. No gate is misled, since a sale admits to one site.

A channel for the order book lost: it would have cost every refund a second hint, and gates may not read it, so they could not carry it.

**Test.** The case `screens-2-elsewhere`.
