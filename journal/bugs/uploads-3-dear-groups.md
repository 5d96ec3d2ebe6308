# uploads-3: one small upload held the store's thread for over a second

**How it showed.** By measuring [device-2](device-2-scattered-seat-maps.md). Any tampered till can call its run late, which puts the server in doubt. It made up eight rights, and used each in 128,000 runs of units.
One group of a few hundred bytes then took 168 ms of the thread's CPU, and 16 in one upload took 1,320 ms in one turn.

**Cause.** A turn took 16 groups before the device was charged for what they read. And a server in doubt let one group rewrite a million runs.

**Fix.** An upload's turn ends once its checks have read 1 MiB. The rest goes back to the head of its line, and waits for the device's budget. A group may rewrite half as many runs: 262,144, or 524,288 in doubt.

**Afterwards.** The longest turn with 512,000 runs took 50 to 118 ms, for one group or for 16. All these times are from a build at `opt-level = 1`, on 32 cores at a load of about 45.
**A fully optimised build was not measured, so the limit of 100 ms is not shown to hold.** The bound cannot be halved again, since one right in 131,072 runs must stay usable.

**Cost.** One sale can be from about 50 of the largest seat maps with every other seat sold, where it was 100. More fails at commit. The groups that go back are priced twice.

**Test.** `small_groups_that_rewrite_large_rights_are_paid_for_one_by_one`, in [the process tests](../../testing/system/delivery.rs).
