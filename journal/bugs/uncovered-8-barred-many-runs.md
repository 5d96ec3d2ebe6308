# uncovered-8: an expired or revoked device delivered only 1,024 runs

**How it showed.** Of 1,030 edits, each from its own start of the app, 1,024 arrived.

**Cause.** A greeting names 1,024 runs. The device went on to the next ones once a cut covered those, and a barred device gets no cuts.

**Fix.** A device that must leave runs out says `MoreRuns` before its greeting. Once the named runs have their receipts, it greets again *on the same connection*, with the last of them and the next ones.
That server has merged all that it gave receipts for, so the later groups come after their causes. A new connection could not have been sure of that.

**Cost.** One new message. A barred device still starts from its oldest group on each connection.

**Test.** `an_expired_device_delivers_more_runs_than_a_greeting_names`, in [the scripted tests](../../crates/device/tests/scripted/delivery.rs). `a_revoked_device_delivers_any_number_of_runs_and_no_listing_goes_through_them_all` and `more_late_runs_than_a_greeting_names_all_arrive`, in [the scenes](../../testing/sim/src/scenes/outboxes.rs).
