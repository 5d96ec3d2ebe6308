# keyed-1: one small group of a revoked device has its server read gigabytes of rights

The first fix for [last-2](last-2-scattered-by-twins.md) caused this.

**How it showed.** On processes. A tampered till made up 40 rights, and filled each with 147,456 runs of units, in 30 s. Once revoked, it uploaded one group of a few kilobytes that used them all, and its server answered nothing for 2 s, on a busy machine.
A group may use 1,024 rights. That was not run: it would be 150 million runs, read in one turn and kept in 2.4 GB until the receipt. Revoking the device is what opened the way.

**Cause.** Quarantine merges nothing, so its groups were freed from every limit on rights' rows. But each use is still checked against its row, and the limit was also what ended that reading.

**Fix.** Quarantine refuses a group once its rights have over 524,288 runs, besides the one that has most. So it still takes a use of any one right. And a session in quarantine keeps no copy of a right's uses, since nothing counts them.

**Cost.** This gives back a corner of last-2. If copies of an honest device leave the rights of one sale that scattered, the sale is refused for good, as it was before that fix. That takes over half a million separate runs of sold units, and no test has
made a library leave even 16,384. Checking a group over several turns would avoid the refusal, but the group could then only be accepted by holding up every host: [keyed-2](keyed-2-dear-acceptance.md).

**Tests.** Since the second fix of [last-2](last-2-scattered-by-twins.md), quarantine refuses no such group: `quarantine_reads_a_groups_large_rights_over_several_turns_and_then_gives_one_receipt` and `quarantine_takes_a_sale_from_however_many_scattered_rights`.

**Since.** That refusal could strand an outbox, so [last-2](last-2-scattered-by-twins.md) has replaced it, and its test: quarantine now spreads the reading over turns.
