# bounds-2: every replaced version left a note for good

**How it showed.** Two devices that overwrote one row by turns made its hosts grow by about 20 bytes each time.

**Cause.** The fix of [lostcut-1](lostcut-1-unchecked-versions.md) kept notes as marks, which hosts compare. So each had to keep one even if it had already removed the version.

**Fix.** A version cannot come once its scope has merged a group under its dot. So a note is left only before that, and is deleted as its version comes. Hosts that met two groups in different orders may then differ in notes that can
no longer matter, so they do not compare notes. They still copy them, and back them up. Only a group that is merged leaves any, and not a namesake that is skipped.

A note for a version that never comes stays. An honest device leaves one only for a write that lost history took. A thief must upload about as many bytes as the note takes, and is charged 256 lookups for it as before,
so it fills a disk faster with rows.

**Cost.** The format changes. Most writes take one lookup less. A late group's number must fit 32 bits, as the first of an upload already had to. See also [bounds-5](bounds-5-wide-salt.md).

**Tests.** `a_row_that_two_devices_overwrite_by_turns_takes_no_more_room_as_time_goes_on` in the store, and the scene `state_stops_growing_under_a_fixed_set_of_keys`, with the fail point `needless-notes`.
