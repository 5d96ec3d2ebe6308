# seam-1: a reinstated till sold a seat that had been released

**Found by** the test pass on stock.

**How it showed.** A till held 14C, and was revoked and released. Another till sold 14C. The first was reinstated, and confirmed 14C too, while it was online and catching up.

**Cause.** A reinstatement comes with the topology, and a release only with the first cut, after every shape has caught up. In between the till trusted its old rights. If the link dropped, it did so for good.

**Fix.** From its revocation until it is up to date again, a device's rights are in doubt, also across restarts. It makes no difference whether a server, a discard or a neighbour told it. The holdings give no unit to a basket meanwhile, so a sale claims, and waits or is refused as on a till that holds nothing.
Every group passes one check, which refuses to spend a unit that was reserved earlier. Sales with no stock limit go on.

**Cost.** A reinstated till that loses its link before its first cut cannot sell its units offline.

**Not covered.** The first cut must have the release. A host that has heard of the reinstatement and not of the earlier release would end the doubt too soon. That was not reproduced. A till of an earlier release has no such doubt, and its sale is [booked late](seam-5-released-seat-stays-on-sale.md).

**Tests.** `reinstated.rs`, among the device's scripted tests.
