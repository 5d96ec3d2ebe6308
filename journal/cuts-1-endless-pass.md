# cuts-1: a long catch-up started again, for ever

**How it showed.** A device on a long round trip got no cut for as long as others wrote, on one unbroken connection. So did a first sync during which many rows were removed.

**Cause.** A shape's recent changes were dropped after 2,048 stamps, even while a pass would need them at its end. It then needed another pass. And a pass sent each page that had even one changed row, so it took a round trip for every eight pages.

**Fix.** The changes are kept, within `recent_bytes`, while any device is catching up on the shape. A pass gathers rows over several pages before it sends them.

A pass still starts again if the shape's own rows change by more than `recent_bytes` during it.

**Cost.** Up to 16 MiB for a shape, during a catch-up.

**Test.** `a_long_first_sync_ends_although_rows_are_removed_meanwhile` and `a_gate_that_missed_scattered_changes_gets_them_in_few_round_trips` in `testing/sim/src/scenes/standstills.rs`, with the fail points `changes-age-during-a-pass` and `pass-sends-every-page`.

**Still open.** While a shape changes by more than `recent_bytes` in each pass, its device gets no cut. No fix has been tried.
`a_first_sync_ends_although_its_shape_changes_by_more_than_is_kept` is expected to fail. It lowers `recent_bytes` to 4 KiB, and first shows that the same writes let the sync end with 16 MiB.
