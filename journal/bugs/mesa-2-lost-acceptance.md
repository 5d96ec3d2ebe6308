# mesa-2: a sale that was accepted in a region's last moments left its refund alone

**Found by** a model's test of late and parked groups.

**How it showed.** An operator accepted a revoked till's sale while the uplink was down, and a desk refunded it. After the give-up the sale was back in quarantine, and the refund showed. Nobody was listed.

**Cause.** The roll leaves out a device that all its hosts knew as revoked, and nothing outside the region knew of the acceptance.

**Fix.** Where a region can be lost, the root's seam agrees a row before a host merges anything from quarantine. A device with such a row whose groups are not merged is listed, and needs the flag.

**Other ways.** To list every device with groups in quarantine would need the flag for any revocation in the outage, and still miss uploads that were lost too. The directory's notes are those of one operator, and the one on site has another.

**Cost.** In such a cluster `accept` needs the root's leader, so it fails at a site with no uplink.

**Tests.** The case `mesa-2`, and `a_till_whose_acceptance_is_lost_is_listed` with its fail point.
