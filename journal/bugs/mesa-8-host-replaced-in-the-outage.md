# mesa-8: an outage of ten minutes took a site off the roll call

**Found by** a model's test of late and parked groups.

**How it showed.** A site had one host in the lost region, which the cluster replaced by itself. `give-up-region` then listed nobody, and a refund showed without its sale.

**Cause and fix.** Those of [far-5](far-5-site-that-had-just-left.md). The lost host's last row still names the site.

**Test.** The case `mesa-8`.
