# trust-3: a gate cannot always tell a removed server's true badges from its false ones (open)

This is left of [security-11](security-11-removed-server.md).

**How it shows.** In two ways.

- A gate that has not heard of a shut-out admits codes that were forged with that server's key. It refuses them once it has heard.
- A till enrols after a backup, the cluster is restored, and the till's server is shut out before the till calls again. The till is not on the roll, so gates refuse its true codes as `revoked`.
  That lasts until it has called, an operator has reinstated it, and `shut-out` has run again.

**Cause.** Only a server vouches for a device's key, since the authority is away when a device enrols. In both cases the gate has that server's signature and nothing else.

**What we tried.** Without the roll, a gate must believe all of that server's badges or none. The roll is the attempt, and it needs a gate that has heard and a home that remembers.

A token could hold a secret key that the authority has signed and that no server sees, with which the device signs its own. That would end both cases, so this is a bug and no law. It puts a fourth signature into every code, which then outgrows
[its QR version](../docs/gates.md#what-a-code-is), and it changes tokens, enrolment and badges. We did not build it.

**What no design ends.** To a device that has not heard, the key can also pose as its server, and give it false receipts, rights and rows. Take one cluster in which that server is still a member and is cut off with the device, and one in which
it was removed and a thief has its key and its disk. The device can be sent the same bytes in both, and in the first it must be served.

**Tests.** In `stolen_servers::`, `a_gate_that_has_not_heard_admits_no_forged_code` and `the_codes_of_a_till_whose_enrolment_is_lost_admit_although_its_issuer_is_shut_out` are expected to fail.
