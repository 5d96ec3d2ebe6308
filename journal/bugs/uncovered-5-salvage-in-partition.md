# uncovered-5: a salvage during a partition erased a received edit

**How it showed.** A group had its receipt from a host that was cut off from the other two. Its record was damaged, and the salvaged device reached those two. They merged its stand-in, and later outvoted the host that had the real group.

**Cause.** A stand-in waited only for the marks of the one host that the device was talking to.

**Fix.** A salvaged device asks its server to [canvass](../../crates/sync/src/sessions/canvass.rs) the others, and uploads nothing until that server's cut includes one that every host of its home has named since.
If the home has ever had other hosts, all servers but one must have answered too, since a receipt means two disks. The device does this on each connection, until the salvaged groups have left its outbox.

All of its groups wait, and not just stand-ins. A salvage may also have lost the device's last cut, so nothing else made the groups that it kept come after their causes.

The other way was a stand-in that leaves its dot open. All the run's later groups would then have to merge in any order, as after a restore, in every cluster.

**Cost.** Availability: a salvaged device delivers nothing while a host of its home is down or cut off, until that is back or replaced. It can claim and sell meanwhile. There are two new messages between a device and its server, two between servers, and one new record on the device.

**Test.** `a_stand_in_does_not_replace_a_group_that_a_cut_off_host_has_received`, in [the scenes](../../testing/sim/src/scenes/outboxes.rs), with the fail point `salvage-asks-one-host`. Beside it are the same for a host that has been replaced, with `salvage-forgets-old-hosts`, and `a_salvaged_device_waits_for_a_dead_host_only_until_that_is_replaced`.
