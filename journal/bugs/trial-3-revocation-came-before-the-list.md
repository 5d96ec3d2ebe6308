# trial-3: a revocation made a lagging gate forget entries

**Found by.** A model's test of gates and desks that hear each other.

**How it showed.** A gate's thin uplink returned for three seconds, and it then admitted a ticket that it had called a duplicate.

**Cause.** A revoked author's hints went as soon as the topology came, and the list with its rows came later, or never.

**Fix.** They go in `Mesh::caught_up`, by the topology that the device had before it asked for the cut that it has now saved. That is the only place where hints go for any reason but room.

**Test.** `scripts/test-cases trial-3`, and the scene `a_revocation_reaches_every_role_and_drops_its_devices_hints_for_good`.
