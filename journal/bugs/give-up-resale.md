# give-up-resale: a region's flag showed effects before their causes, and a resale counted as a double spend

**How it showed.** After `give-up-region --accept-selling-twice`, another site saw one till's group before the group that it had read, although both tills had delivered long before. A seat that was refunded and sold again in the region's last moments was counted and logged as a double spend.

**Cause.** The flag ended the whole roll call, and so skipped the pause in which parked groups are merged out of sight. The count of units that are out twice is put off only by that pause, and for 30 s after it.
The simulator missed it, since at the flag it excused every device of the region.

**Fix.** The flag only excuses the devices that have not answered. Each home then takes a new census, so that it has every reply that the operator was told of, and goes through the usual steps. The simulator excuses only the listed devices.

The pause needs every server, and a second lost region would leave no way out of it. So `--accept-losing-edits` does what the flag did.

**A wrong guess.** The first fix held each count back for 30 s after any give-up. That treated one symptom, and was removed.

**What is left.** A listed device's groups come late and in any order. If a refund is among them and its resale is not, the seat is out twice for all that any server knows. The console says so until the refund comes, and servers count it unless it comes within 30 s of a pause.

**Tests.** The fail point `flag-skips-the-pause`, and the cases `give-up-resale` and `give-up-unmergeable`. The latter first expected a till to sync while a member was away, which a lost cut rules out. It now starts that member first, and checks the alarm before.
