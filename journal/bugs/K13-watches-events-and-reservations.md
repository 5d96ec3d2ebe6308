# K13: a watch, a `settled` event or a reservation was lost unnoticed

**Found by** the fix of [shown-9](shown-9-answer-outruns-a-record.md), and by reading.

**How it showed.** A kill undid a `watch` or an `unwatch` that had returned. A kill as a pending sale settled lost its event. A backup with no sale since passed for a restart, and lacked later reservations.

**Cause.** The calls waited for no sync, the event was only in memory, and a reservation did not advance the witness.

**Fix.** In three parts.

- `watch` and `unwatch` sync a change on the caller's thread. Waiting for the driver would hang a runtime with one thread, and making them `async` would break every app. The JSON `unwatch` waits for its sync too.
- The event is a memo of the settling group until it has been written. A later run sends it as `settled_earlier`. Repeating `settled` itself could make an app charge twice.
- Making or cancelling a reservation advances the witness, and so takes three syncs and not one.

**Tests.** `a_kill_undoes_no_watch_and_no_unwatch`, `lost_syncs::the_app_hears_how_a_pending_sale_ended_although_the_till_was_killed_as_it_settled` and `a_backup_that_lacks_a_reservation_or_its_cancellation_is_a_copy`.
