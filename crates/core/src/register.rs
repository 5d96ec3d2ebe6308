//! Which of a register's concurrent writes wins.
//!
//! A write replaces the versions that its author saw, by their dots, so no clock can keep a version that was seen.
//! Those that are left are ranked by their stored bytes. An app's value is stored in one of two ways:
//!
//! | stored as | the winner is |
//! | --- | --- |
//! | [`timed`]: a marker, its author's clock, and the value | the latest by those clocks, and then the greatest |
//! | [`untimed`]: the value alone | the greatest as bytes |
//!
//! So there is one merge, and servers know nothing of clocks. The time is within the first bytes, by which large rows
//! rank their versions. A wrong clock wins or loses only against writes that did not see its own. No write takes its time
//! from another, so the harm ends with the version that has it.

use bytes::Bytes;

use crate::key;

/// Neither text nor anything that [`crate::codec`] makes of a number begins with these.
const MARKER: [u8; 2] = [0xff, 0x00];
/// Milliseconds since 1970, most significant first. They last until the year 10889.
const TIME_BYTES: usize = 6;
const TIME_MAX_MS: u64 = (1 << (8 * TIME_BYTES)) - 1;

/// What to store for a value that is to beat the concurrent ones from before `unix_ms`.
pub fn timed(unix_ms: u64, value: &[u8]) -> Bytes {
    let time = unix_ms.min(TIME_MAX_MS).to_be_bytes();
    [&MARKER, &time[time.len() - TIME_BYTES..], value].concat().into()
}

/// What to store for a value that is to beat the concurrent ones that are less as bytes.
pub fn untimed(value: Bytes) -> Bytes {
    // A value that could be taken for a timed one is given the time zero, which keeps its rank among untimed ones.
    if value.starts_with(&MARKER) { timed(0, &value) } else { value }
}

/// The app's value in what was stored.
pub fn value_of(stored: &[u8]) -> &[u8] {
    stored.strip_prefix(&MARKER).and_then(|rest| rest.get(TIME_BYTES..)).unwrap_or(stored)
}

/// The same for any key. Seamline's own rows are stored as they are, and may begin with anything.
pub fn value_under<'a>(key: &str, stored: &'a [u8]) -> &'a [u8] {
    if key::is_system(key) { stored } else { value_of(stored) }
}
