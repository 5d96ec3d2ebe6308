# A copy of a gateway does not start unasked

A gateway and a copy of its folder share a device id, and so [sold each key twice](../bugs/money-2-copy-of-a-gateway.md). The copy knows what it is, by its witness. It cannot know whether the original is stopped or only cut off, so somebody must say.

| option | why not |
| --- | --- |
| The original stops when the count of starts passes its own. | Both answer until it hears, and one that is cut off never does. |
| The copy bids for the keys as a new gateway would. | A stopped original never heeds the bid, and revoking it revokes the copy too. |
| The copy only replays. | It shares the original's notice, clerk and count of starts, and each would need a rule. |
| The operator revokes it, and enrols another. | That is sound, and still possible. But a move to another disk would need the cluster's keys. |
| An option says that the original is stopped. | It would stay in a service's file, and let every standby start. |

So the copy writes `is-a-copy` in its folder, and exits while that is there. Deleting it counts for that one copying, and comes before the start hears from the servers, so the copy has every 200 of the original's.

The copy then raises a counter among its own rows. An original that comes back finds that above its own, and stops in the same way. A restore of the cluster only lowers the counter, so it stops no gateway.

**Cost.** A gateway that is restored, or moved to another disk, needs one more step. A clone of a whole disk still goes unnoticed, and so does an original that is cut off when the operator wrongly says that it is stopped.
