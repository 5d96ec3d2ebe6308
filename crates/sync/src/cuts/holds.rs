//! The cuts that this server holds for detached reads of several pages, so that no writer can keep one from ending.
//!
//! Nothing here is promised. A page says which cut it is of, and a device whose cut is gone begins again.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::protocol::Hold;
use seamline_core::{DeviceId, Moment, Scope};
use seamline_store::ScopeSnapshot;

/// Each may pin what the store had in memory.
const HELD_MAX: usize = 16;
const HELD_PER_DEVICE_MAX: usize = 4;
/// As long as a device waits for a page.
const IDLE_MAX: Duration = Duration::from_secs(30);
/// A cut that has been idle for this long makes room for another. Were it any cut, too many readers would all fail.
const IDLE_WHEN_FULL_MAX: Duration = Duration::from_secs(3);
/// A held cut keeps the store from freeing the rows that have been replaced since.
const AGE_MAX: Duration = Duration::from_secs(600);

/// A device, its name for a read, and the number of its first page's cut. A first page may be asked for twice.
type Key = (DeviceId, u64, u64);

#[derive(Default)]
pub(super) struct Holds(BTreeMap<Key, Held>);

struct Held {
    cut: ScopeSnapshot,
    since: Moment,
    read_at: Moment,
}

impl Holds {
    /// Holds the cut of a first page, if there is room.
    pub fn begin(
        &mut self,
        device: DeviceId,
        name: u64,
        cut: impl FnOnce() -> Option<ScopeSnapshot>,
        now: Moment,
    ) {
        if !self.has_room(device) {
            self.0.retain(|_, held| now - held.read_at < IDLE_WHEN_FULL_MAX);
        }
        if self.has_room(device)
            && let Some(cut) = cut()
        {
            self.0.insert((device, name, cut.at.number), Held { cut, since: now, read_at: now });
        }
    }

    /// The cut for a later page, if it is still held.
    pub fn get(&mut self, device: DeviceId, hold: Hold, scope: Scope, now: Moment) -> Option<&ScopeSnapshot> {
        let at = hold.at?;
        let is_its = |held: &&mut Held| held.cut.at == at && held.cut.scope() == scope;
        let held = self.0.get_mut(&(device, hold.name, at.number)).filter(is_its)?;
        held.read_at = now;
        Some(&held.cut)
    }

    pub fn end(&mut self, device: DeviceId, hold: Hold) {
        hold.at.and_then(|at| self.0.remove(&(device, hold.name, at.number)));
    }

    pub fn expire(&mut self, is_hosted: impl Fn(Scope) -> bool, now: Moment) {
        self.0.retain(|_, Held { cut, since, read_at }| {
            now - *read_at < IDLE_MAX && now - *since < AGE_MAX && is_hosted(cut.scope())
        });
    }

    fn has_room(&self, device: DeviceId) -> bool {
        let its_own = self.0.keys().filter(|(holder, ..)| *holder == device).count();
        self.0.len() < HELD_MAX && its_own < HELD_PER_DEVICE_MAX
    }
}
