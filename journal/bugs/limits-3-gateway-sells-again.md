# limits-3: a gateway with a new disk sold again under a key

**How it showed.** If the gateway came back on a new or restored disk, at a server that was cut off from the two that had its last answers, a retry sold again.

**Cause.** It caught up with one server only.

**Fix.** On such a disk it commits a group that changes nothing, and then has each host of its home answer an empty read (`Device::catch_up_with`). A host answers only from a cut that has that group, and the answer follows a cut that includes the host's.
A memo under its holder says that this is done, so an ordinary restart does not wait.

**Cost.** A new message from devices, `Consult`. A gateway's first start, and its first after a restore of its disk or of the cluster, waits until every host of its home answers or is replaced.
A disk that is rolled back together with its witness was not noticed, which is [keys-1](keys-1-gateway-rolled-back-in-place.md).

**Test.** `gateway_keys::a_restored_gateway_answers_nobody_until_every_host_has_told_it_of_its_keys`.
