# A register in which the later write wins

**The problem.** Of concurrent writes the greatest as bytes won, so `"open"` beat a later `"done"`. And a device that wrote to a key it did not watch, restarted, and wrote again could lose to itself,
because a merge cannot tell that two runs are one device's. A first user met both within minutes.

It had to stay true that a write beats whatever it saw, that a merge is linear in its message, and that a sale's bytes do not change.

## How to rank

| option | why not |
| --- | --- |
| A classic last-writer-wins register: keep the one value with the highest time | A slow clock loses to what it saw, and one write from the year 9999 stays for ever. |
| The same with a hybrid logical clock | It cures the slow clock, but spreads the fast one: whoever sees the year 9999 adopts it, and from then on wall time decides nothing. |
| Let servers stamp or clamp the time | A group may be uploaded through two servers, and must be the same at both. Time of arrival would also let a write from a morning offline beat the afternoon's. |
| A new edit, and a time in every version | At least one more byte in every stored version, a sale's too, and a second kind of write for every server-side path: spills, restores, roles, forgeries. |
| **Keep replacing by dots, and put the time in front of the stored value** | Chosen. It costs 8 bytes for each such value. No server code changed, but for the limit on a value's size. |

Causality is settled by dots, as before, and the clock only ranks what is left. Large rows already rank by the first 32 bytes, so they need nothing new. A hostile device gains nothing: it could always write the greatest bytes.

A write does not take its time from the versions that it replaces. So a bad time dies with its version, at this price: if A beat B by its clock, and C saw only A and has a slower clock than B, then B shows.

**What is left.** A device that writes blindly loses to a value from the future until some device that sees that value writes, or its author does. Readers cannot discount such times by their own clocks, or replicas would differ.

## A device's own writes

| option | why not |
| --- | --- |
| One stored clock for the device, which never goes back | A clock that was once wrong stays wrong for good. A removal has no time, so it would still miss the earlier write. Each run would leave a version behind. |
| Name all the device's earlier runs in each write | It grows with every restart. |
| **Keep the dot of the device's last write to each key, and name it** | Chosen. It is saved with the group, and costs a lookup and a small record for each `put`. |

The records go only when the device removes the key, or moves to another site. So an app that writes millions of keys once each should use `put_greatest`, which keeps none.

## The obvious call

`put` is now the timed write in every SDK, and the old one is `put_greatest`. Tickets and pending sales use that: their rows are written once, or rely on "confirmed" being greater than "declined".

The merge is property-tested against a specification of who saw what. The simulator mixes both calls on the same keys, sets each device's clock to anything between 1970 and 10889 before every transaction, and its oracle ranks by what the app asked for.
