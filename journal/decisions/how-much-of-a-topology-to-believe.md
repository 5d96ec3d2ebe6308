# How much of a topology a device believes

**The problem.** Servers sent a topology in four places, each on its own condition, and a device took it in three ways. Whoever waited or was parked heard nothing: see class-3, far-8, far-11 and shop-5.

**The choice.** A server tells every device at its greeting and at every change, in any phase. The device decides what to take:

| part | taken from |
| --- | --- |
| revocations, and the far host | any topology that is not older than the stored one |
| the version, and all else | one that names other hosts, or a host that lets the device in |

**What was rejected,** by reading:

- *Storing whatever a host sends.* That was safe while it came with the welcome. A host that keeps the device waiting may be cut off from those that would serve it, and they let in nobody who knows more than they do. So the device holds that topology until the host's answer. Apps of format 36 store it at once, and can then wait until the partition ends.
- *Dialling by the whole of a topology that is not stored.* That resets each host's record at every answer, and lets one stolen key hide the hosts' addresses with no fallback.
- *Lifting a revocation on such a topology.* Its sender may lack one that was made on site. So a reinstatement waits for a host.
- *Remembering which version a revocation came with.* A stolen key could name the highest, and no member could lift it. So a host that is itself behind lifts a far host's revocation if it brings a version that the device lacked, until that host catches up.
