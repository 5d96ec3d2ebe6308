# far-8: a till never learnt that its far host had changed

**Found by** a model's test of regions.

**How it showed.** A till was off while another site moved. In the next outage it called its former far host for good, and got no receipts.

**Cause.** It discarded every topology that came from another server than a host and named the same hosts.

**Fix.** It takes the far host from such a topology, in memory, and calls that one at once. It still does not store the version.

**Tests.** The case `far-8`, and the table in the device's `scripted/topologies.rs`.
