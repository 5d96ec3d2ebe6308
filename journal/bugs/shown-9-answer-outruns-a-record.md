# shown-9: a kill took back a forecast, its end, or a revocation that an answer had told of

**How it showed.** On processes, with a slow or failing write and a kill just after the answer. An offline `prepare` was forgotten. A `hand_back` with no units to return was undone, so the till stocked up again at its next start.
And a till that had refused a sale because it was revoked confirmed one after a restart.

**Cause.** An answer waited for the device's groups and for the rows that it had read, and for no other record. In format 33 only a power cut could lose such a record. With rings it stays in memory until its sync, so a kill does too.

**Fix.** A save point also covers every batch that asked for a sync: topologies, shapes, forecasts, reservations and the end of a shift. A basket that cannot be opened waits for that point, as a transaction's error does. No sync is added.

**What is left.** `status`, `topology` and `format` never wait, and neither do Rust's `watch` and `unwatch`. A kill just after one of them may leave the device as it was just before.

**Tests.** `an_answer_waits_for_the_revocation_that_it_may_go_by` and `a_forecast_that_was_answered_outlasts_a_power_cut_and_so_does_its_end` in the device's `scripted/syncs.rs`, and `a_basket_that_cannot_be_opened_is_answered_only_once_all_is_saved` in `on_disk.rs`.
