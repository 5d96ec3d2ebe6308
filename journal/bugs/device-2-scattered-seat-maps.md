# device-2: a sale over many scattered seat maps blocked the outbox

**How it showed.** A box office held 14 maps of 10,000 seats, with every other seat sold, and confirmed a ticket for all 14. Servers refused it for ever: "split into too many runs of units".

**Cause.** A merge rewrites all that a right has been used for, so servers bound the runs of units in one group's rights. They counted what they happened to have merged, plus a guess for what was under way. The device counted nothing.

**Fix.** Both now call one function, [`Scatter`](../../crates/core/src/rights/scatter.rs), on the rights as they stand just before the group. A server gets that by laying the session's unmerged uses over the stored row.
A right with seats is allowed a run for each, since its row has a label for each anyway. So the ticket is sold, and what would still be too much fails at commit.

A server cannot know the right as its holder does if a restore may have lost it, if an operator has released the device's units, or if the groups go into quarantine. It then allows for more runs than any grant has.
Before, it took a lost right to have been granted in one run, which would have refused an honest hand-back of a scattered one.

Never refusing, and only charging the device's budget, was the other way. One small group could then have made every host rewrite tens of millions of runs in one turn.

**Cost.** A sale from a right of many thousands of units reads that right's row on the device. A release writes one more row. The dearest group that a dishonest device can make rewrites 262,144 runs where it was 65,536, or twice that where the server is in doubt. [uploads-3](uploads-3-dear-groups.md) has the times.

**Test.** `a_ticket_for_many_seat_maps_with_every_other_seat_sold_is_delivered`, `a_right_that_was_released_may_have_been_in_any_number_of_runs` and `a_right_that_a_restore_lost_may_have_been_in_any_number_of_runs`, in [the process tests](../../testing/system/delivery.rs). `a_sale_that_servers_would_find_too_scattered_fails_at_commit`, in [the scripted tests](../../crates/device/tests/scripted/delivery.rs).
