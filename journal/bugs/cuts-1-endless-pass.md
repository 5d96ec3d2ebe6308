# cuts-1: a long catch-up started again, for ever

**How it showed.** A device on a long round trip got no cut for as long as others wrote, on one unbroken connection. So did a first sync during which many rows were removed.

**Cause.** A pass needs the shape's recent changes at its end. They were dropped after 2,048 stamps, and once they took `recent_bytes`. It then needed another pass. And a pass sent each page that had even one changed row, so it took a round trip for every eight pages.

**Fix.** The changes are kept while any device is catching up on the shape, and a pass gathers rows over several pages before it sends them.

Once the changes that a device lacks fill a quarter of their room, they are staged, and count as delivered. In a pass, that is those to the keys that it has passed. The same goes for a shape that waits for another's pass, or that small pieces do not keep up with.
Such changes never take the window's last place twice running, so hot rows cannot stop a pass.

A server may be told to keep next to nothing. A shape whose pass is spoilt by that gets 1 MiB for the next.

At first it got only twice the room. Under the outside check's tiny tuning, gates that watched whole sites then ended no `sync` for 150 s. The guess was a shape that changes faster than it can be sent. A log of the passes showed otherwise: they did end, each after 10 to 30 s under the device's budget, with their changes gone and their tombstones too, and so began again from scratch. `a_gate_needs_no_third_pass_at_a_server_that_keeps_too_few_changes` tells that story. The room is forgotten with the shape's last watcher, so each new host may still spoil one pass.

Keeping only the changed keys would have moved the limit by a factor. A snapshot would have sent rows as they were, which a device that changes hosts must never get.

A device still gets no cut while a shape changes faster than its link, or by more than `recent_bytes` (16 MiB) in a round trip.

**Cost.** Up to 16 MiB for a shape, during a catch-up. A row may be staged more than once, and a till may have to store 4 MiB at a time. No message changed its form.

**Test.** In `testing/sim/src/scenes/standstills.rs`: `a_long_first_sync_ends_although_rows_are_removed_meanwhile`, `a_gate_that_missed_scattered_changes_gets_them_in_few_round_trips` and
`a_first_sync_ends_although_its_shape_is_rewritten_meanwhile`, with the fail points `changes-age-during-a-pass`, `pass-sends-every-page` and `changes-overflow-a-pass`.
`a_first_sync_ends_although_its_shape_changes_by_more_than_is_kept` was the expected failure. `a_first_sync_ends_at_a_server_that_is_to_keep_no_changes` has the fail point `room-never-widens`.
`a_gate_catches_up_on_several_shapes_that_change_by_more_than_is_kept` also compares every row, and `a_few_hot_rows_do_not_hold_up_a_pass` guards the fix.
