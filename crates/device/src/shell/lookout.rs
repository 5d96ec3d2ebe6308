//! How a library that shares a device with an app learns what that app is shown.

use super::Device;
use crate::Entry;

/// Functions that a device calls on its caller's thread, while it is not locked.
#[derive(Debug, Clone, Copy)]
pub struct Lookout {
    /// Takes the rows of each [`Device::fetch`], and of each delivery of a live query.
    pub on_shown: fn(&Device, &[Entry]),
    /// Runs while the rows of a shape that is being unwatched can still be read.
    pub before_unwatching: fn(&Device),
}
