//! Shapes that change faster than a device can be sent them.
//!
//! A cut is of all the shapes that a device shows, and rights come in cuts. So one such shape keeps a till from selling.
//! The server only says so. A device that would rather sell then drops the shape and watches it afresh, as an app might,
//! and cuts go on without a shape that is not held. Nothing here decides what a cut has.
//!
//! The new watch is *paused* while the flood lasts, or its pages would fill the link ahead of those cuts.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::limits::CUT_WINDOW;
use seamline_core::protocol::ShapeId;
use seamline_core::{Moment, Shape};

use super::follower::Follower;
use super::watches::Watches;
use super::window::Window;

/// Shapes and links are measured over this long.
const TRIAL_TIME: Duration = Duration::from_secs(3);
/// A shape that takes less in a trial is no flood, however poor the link. That is some hundreds of sales a second.
const FLOOD_BYTES_MIN: u64 = 192 << 10;
/// The link may have got better by then.
const PAUSE_TIME_MAX: Duration = Duration::from_secs(300);

/// What is known of one device's link and shapes.
#[derive(Default)]
pub(super) struct Floods {
    trial: Option<Trial>,
    /// The shapes that were last found to be flooded, each with the most that the link could take of it in a trial.
    named: BTreeMap<Shape, u64>,
}

struct Trial {
    began: Moment,
    /// The counts of [`Window::stored_bytes`] and of each shape's changes, as it began.
    stored_bytes: u64,
    changed_bytes: BTreeMap<ShapeId, u64>,
    ticks: u32,
    /// Those at which the window was mostly empty, so that the device was waiting for the server.
    idle_ticks: u32,
}

/// Nothing of a shape is sent while it changes by more than `bytes_max` in each trial.
pub(super) struct Pause {
    bytes_max: u64,
    until: Moment,
}

impl Floods {
    /// The pause that a shape begins with, if it is watched afresh.
    pub fn take_pause(&mut self, shape: &Shape, now: Moment) -> Option<Pause> {
        self.named.remove(shape).map(|bytes_max| Pause { bytes_max, until: now + PAUSE_TIME_MAX })
    }

    /// At the end of a trial, ends the pauses that are over and returns the shapes that are flooded.
    pub fn tick(
        &mut self,
        followers: &mut BTreeMap<ShapeId, Follower>,
        window: &Window,
        watches: &Watches,
        now: Moment,
    ) -> Option<Vec<ShapeId>> {
        let changed_bytes = |follower: &Follower| watches.get(&follower.shape).changed_bytes;
        let Some(trial) = &mut self.trial else {
            if followers.values().any(|it| it.pause.is_some() || !window.has_room()) {
                followers.values_mut().for_each(|follower| follower.was_shown = false);
                let changed_bytes = followers.iter().map(|(&id, it)| (id, changed_bytes(it))).collect();
                let stored_bytes = window.stored_bytes;
                self.trial = Some(Trial { began: now, stored_bytes, changed_bytes, ticks: 0, idle_ticks: 0 });
            }
            return None;
        };
        trial.ticks += 1;
        trial.idle_ticks += u32::from(window.places() > CUT_WINDOW as usize / 2);
        let trial = self.trial.take_if(|trial| now - trial.began >= TRIAL_TIME)?;
        let is_link_full = 4 * trial.idle_ticks <= trial.ticks;
        let bytes_max = FLOOD_BYTES_MIN.max(window.stored_bytes - trial.stored_bytes);
        let (mut flooded, mut named) = (Vec::new(), BTreeMap::new());
        for (id, follower) in followers {
            let Some(&before) = trial.changed_bytes.get(id) else { continue };
            let bytes = changed_bytes(follower).saturating_sub(before);
            if follower.pause.is_some() {
                follower.pause.take_if(|pause| bytes <= pause.bytes_max || pause.until <= now);
            } else if is_link_full && !follower.was_shown && bytes > bytes_max {
                flooded.push(*id);
                named.insert(follower.shape.clone(), bytes_max);
            }
        }
        if !named.is_empty() {
            self.named = named;
        }
        Some(flooded)
    }
}
