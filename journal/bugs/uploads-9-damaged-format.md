# uploads-9: one flipped bit made a device another release's for good

**How it showed.** With a bit flipped in the format's number, in the header of `device.db`, neither an open nor a salvage would touch the device.

**Cause.** That number has no checksum.

**Fix.** The schema repeats it in a comment. A salvage goes on if that is this release's. An open still refuses, and now mentions the salvage.

**Cost.** The database's schema changes.

**Test.** `a_salvage_tells_a_damaged_format_number_from_another_releases` in `crates/device-store/src/tests.rs`.
