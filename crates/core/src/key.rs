//! Keys are strings, ordered by their bytes. Two characters are special.
//!
//! A key that starts with `$` belongs to Seamline itself; see [`crate::rights`]. And a set is one row
//! per member, under the set's key, a NUL, and the member.

/// What every system key starts with.
pub const SYSTEM: char = '$';

const MEMBER_SEPARATOR: char = '\0';

/// Whether Seamline itself owns the key.
pub fn is_system(key: &str) -> bool {
    key.starts_with(SYSTEM)
}

/// Whether a prefix selects a key. The empty prefix leaves the system keys out.
pub fn has_prefix(key: &str, prefix: &str) -> bool {
    if prefix.is_empty() { !is_system(key) } else { key.starts_with(prefix) }
}

/// The key of the row that says `member` is in `set`. With an empty member, the prefix of them all.
pub fn of_member(set: &str, member: &str) -> String {
    format!("{set}{MEMBER_SEPARATOR}{member}")
}

/// The set and the member, if this is the key of a set's row.
pub fn as_member(key: &str) -> Option<(&str, &str)> {
    key.split_once(MEMBER_SEPARATOR)
}

/// For an error's text. A device can name a key as long as a frame, and the refusal goes into a log.
pub(crate) fn shortened(key: &str) -> String {
    key.chars().take(crate::limits::KEY_BYTES_MAX).collect()
}
