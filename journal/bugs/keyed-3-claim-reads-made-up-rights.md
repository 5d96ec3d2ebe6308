# keyed-3: one claim has a server read all the rights that its device has made up

**How it showed.** On processes. A tampered till made up 40 rights, and filled each with 147,456 runs of units, in 30 s. Its next claim, at another host, took 0.9 s of processor time in one turn. Nothing limits how many rights it makes up,
and it can do so again at each host, whenever it has stayed away for 40 s. Before the fix for [last-2](last-2-scattered-by-twins.md) it had to call its run late to fill a right so far, and the turn took 0.5 s.

**Cause.** A server counts a device's holdings when it first claims, by reading all its rights. The device was charged for that, but only afterwards.

**Fix.** The reading stops once it has met 524,288 runs of used units, and goes on at the device's next claim. Until it is done, claims that the role limits are refused as `unavailable`. That turn now takes 76 ms.

`cluster release` read them all in one turn too, which took 0.9 s. Its calls now read a megabyte at a time, and say where to go on. That changes the operator's protocol.

**What is left.** Turns that merge small uses of several such rights stay dear: with twelve connections sending them, the dearest was about 0.4 s, and an honest till waited up to 1.6 s for a receipt. It was no better before last-2's fix, with a late run.
That is bounded, since each host lets in one such group at a time and [none rewrites more than 524,288 runs of a kind](last-2-scattered-by-twins.md). A lower bound would write off the rights of an honest till that has lost a cut.

**Cost.** An honest device whose open rights are used in over 524,288 runs in all would have its first claim at a server refused as `unavailable`.

**Tests.** `no_claim_has_all_of_its_devices_rights_read_and_none_passes_until_all_are_counted`, in the `sync` crate's `allowances/large_rights.rs`. `no_release_has_all_of_its_devices_rights_read_at_once` is there too, and on processes `tampering::a_release_finds_the_units_that_lie_behind_many_large_rights`.
Expected to fail is `no_step_rewrites_more_than_one_group_may_although_its_device_uploads_to_every_host`, in `sessions/dear_uses.rs`, which counts the runs that a step rewrites.

**The ending.** With [sealed rights](../decisions/sealed-rights.md), the uses of a device's absent rights may add up to as many runs as its role may hold units. More go into quarantine, and one that names more units than any retired right had is refused. A role with no `units_max` has no such bound, as it has none on true rights. The test is an ordinary one now, and fills its rights through a host. `nor_does_one_if_its_role_may_hold_any_number_of_units` is the test as it was, and is expected to fail.
