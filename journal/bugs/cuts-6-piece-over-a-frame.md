# cuts-6: with a large `recent_bytes`, one piece could outgrow a frame

**How it showed.** By reading, and then in a unit test. With `recent_bytes` over 32 MiB, one group that touched enough large rows made a piece that no device would take.

**Cause.** A piece has whole cuts. Only `recent_bytes` bounded what was kept of one cut, and that has no upper limit.

**Fix.** One shape keeps 24 MiB at most. A larger cut is sent by a pass, a page at a time, as it is at the default.

**Cost.** A setting above that no longer lengthens one shape's memory of its changes.

**Test.** `no_piece_outgrows_a_frame_however_much_may_be_kept` in `crates/sync/src/cuts/watches.rs`.
