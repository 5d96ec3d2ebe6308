# limits-16: devices that flood a shape hold up its watchers' rights (open)

**How it shows.** While a shape changes faster than a till can be sent it, that till gets no cut. So it gets no rights and no detached reads either, and sells only what it holds. A device's budget allows more than a radio carries, so one tampered device is enough.

**Cause.** Rights come in cuts, and a cut is of all the device's shapes. That is what keeps a resale from showing before its refund. But most rights depend on nothing in the flooded shape.

**Why it is open.** [cuts-1](cuts-1-endless-pass.md) and [cuts-2](cuts-2-chasing-pieces.md) mended the cases in which the link is fast enough. For the rest, the device would have to give the shape up until it has caught up, and tell the app that it is not held. That was not built.

There is no quota of rows, so such a device also [delays the alarms](security-7-outrun-audit.md) that are found by searching. And its dearest uploads have held an honest sale up for more than the 100 ms that we aim at, on a busy machine and a build with
little optimisation: see [cuts-4](cuts-4-hidden-versions.md) and [uploads-3](uploads-3-dear-groups.md). Those are times, which only the `hostile` benchmark measures.

**Test.** The scene `a_till_gets_rights_although_a_shape_of_its_is_flooded` is expected to fail.
