# limits-16: devices that flood a shape hold up its watchers' rights (open)

**How it shows.** While a shape changes faster than a till can be sent it, that till gets no cut. So it gets no rights and no detached reads either, and sells only what it holds. A device's budget allows more than a radio carries, so one tampered device is enough.

**Cause.** Rights come in cuts, and a cut is of all the device's shapes. That is what keeps a resale from showing before its refund. But most rights depend on nothing in the flooded shape.

**Why it is open.** [cuts-1](cuts-1-endless-pass.md) and [cuts-2](cuts-2-chasing-pieces.md) mended the cases in which the link is fast enough. For the rest, the device would have to give the shape up until it has caught up.

**What was tried.** That was built, in the commit "limits-16: Let a till give up a flooded shape that can wait, to get its rights", and reverted. A server named each shape that changed faster than a full link carried it.
A device whose claim had waited two seconds then dropped that shape's rows, unless it watched it promptly as a gate does, and the server sent no more of it during the flood.
In this scene, with an interval, the till sold during the flood, and had the shape again afterwards.

But the harm is worse than the bug. Such a till cannot read what it watched, even after a restart, which breaks promise 33. And the till in our examples awaits `watch_orders` as it starts, which waits until the shape is held.
So one tampered device could leave a site's tills unable to start offline, and to sell even what they hold. Today a flood takes nothing from a till that it already has.

| not built | why not |
| --- | --- |
| Keep the old rows, and send the rights ahead. | The till would show its resale beside the first sale, with no refund. |
| Send ahead only units that were free at the device's last cut. | It may be the fix. But a seam does not know since when a unit is free, and the device would need a second resume token. |
| Hold one cut for the till, send it all of that, and show it, however old it is by then. | The right still waits for all of the shape that has changed, which in this scene is 18 MB, and for longer each time if the flood makes new rows. Passes, marks and bookmarks also assume that a device is sent the latest cut. |
| Slow the writers. | They may be on other servers, and a floor that spares honest backlogs is above a poor radio. A tampered watcher could also slow honest writers. |

An operator can end it by revoking the device.

There is no quota of rows, so such a device also [delays the alarms](security-7-outrun-audit.md) that are found by searching. And its dearest uploads have held an honest sale up for more than the 100 ms that we aim at, on a busy machine and a build with
little optimisation: see [cuts-4](cuts-4-hidden-versions.md) and [uploads-3](uploads-3-dear-groups.md). Those are times, which only the `hostile` benchmark measures.
After the last fix it was run once on an idle machine, without LTO, and **failed**. The most edits across the spill line took one turn of 186 ms of processor time, where [it was 50](../decisions/device-budgets.md), and held a sale up for 189 ms.
The most groups from scattered rights held one up for 116 ms, and the most dots for 102. We did not find which fix made that turn dearer, and tried nothing.

**Those times, measured again.** On eight cores of its own, without LTO, the same code held no sale up for over 70 ms, in two runs. So the 189 ms did not repeat, and no turn had to be made cheaper.
The benchmark had a gap: its groups all changed the same rows, which one step settles only once. Eight such groups for different rows hold a sale up for 78 ms, since a device's budget lets three in at once. That attack is now in the benchmark, which also fails for a wait over 100 ms, and not only for a turn.
The bound is for one device. Several devices' dear groups can share a step.

**Test.** The scene `a_till_gets_rights_although_a_shape_of_its_is_flooded` is expected to fail.
So is `many_devices_cannot_take_every_held_cut`.

**Held cuts.** Four devices could use up a host's sixteen [held cuts](shown-5-torn-fetch.md), and then end any read whose page took 3 s. A full host now takes a cut from the device that has the most, and from one that has a single cut only when nobody has two, or after two idle minutes.
`a_few_devices_cannot_take_every_held_cut` shows that for up to fifteen devices. Sixteen still suffice, and more room would only raise the number, at a cost in memory.
The cost: on a full host, a device with several reads under way may have to begin one again.
