//! The cuts that this server holds for detached reads of several pages, so that no writer can keep one from ending.
//!
//! Nothing here is promised. A page says which cut it is of, and a device whose cut is gone begins again.
//!
//! A held cut keeps the store from freeing the rows that have been replaced since. So a read pays for its time with the rows
//! that it takes: each earns as long as it needs on a thin link. A row earns that only once, and a cut has only so many.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::limits::time_on_a_thin_link;
use seamline_core::protocol::{Hold, Page};
use seamline_core::{DeviceId, Moment, Scope, codec};
use seamline_store::ScopeSnapshot;

/// Each may pin what the store had in memory.
const HELD_MAX: usize = 16;
const HELD_PER_DEVICE_MAX: usize = 4;
/// How long a device may take to ask for the next page, once the last has had time to reach it.
const IDLE_MAX: Duration = Duration::from_secs(120);
/// A cut that has been idle for this long makes room for another. Were it any cut, too many readers would all fail.
const IDLE_WHEN_FULL_MAX: Duration = Duration::from_secs(3);
/// How long a cut is held, beyond the time that its rows have earned.
const AGE_MAX: Duration = Duration::from_secs(600);

/// A device, its name for a read, and the number of its first page's cut. A first page may be asked for twice.
type Key = (DeviceId, u64, u64);

#[derive(Default)]
pub(super) struct Holds(BTreeMap<Key, Held>);

struct Held {
    cut: Arc<ScopeSnapshot>,
    until: Moment,
    read_at: Moment,
    /// How long the last page may take to arrive.
    page_time: Duration,
    /// The last key that has earned time.
    through: Option<String>,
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
            self.make_room(device, now);
        }
        if self.has_room(device)
            && let Some(cut) = cut().map(Arc::new)
        {
            let held =
                Held { cut, until: now + AGE_MAX, read_at: now, page_time: Duration::ZERO, through: None };
            self.0.insert((device, name, held.cut.at.number), held);
        }
    }

    /// The cut for a later page, if it is still held.
    pub fn get(
        &mut self,
        device: DeviceId,
        hold: Hold,
        scope: Scope,
        now: Moment,
    ) -> Option<&Arc<ScopeSnapshot>> {
        let at = hold.at?;
        let is_its = |held: &&mut Held| held.cut.at == at && held.cut.scope() == scope;
        let held = self.0.get_mut(&(device, hold.name, at.number)).filter(is_its)?;
        held.read_at = now;
        Some(&held.cut)
    }

    /// Gives a read the time for a page that it has been sent, if that is of a held cut.
    pub fn note_page(&mut self, device: DeviceId, name: u64, page: &Page) {
        let Some(held) = page.standing.and_then(|it| self.0.get_mut(&(device, name, it.at.number))) else {
            return;
        };
        let (old, new) =
            page.rows.split_at(page.rows.partition_point(|row| Some(&row.0) <= held.through.as_ref()));
        let [old_time, new_time] = [old, new].map(|rows| time_on_a_thin_link(codec::encoded_len(&rows)));
        held.page_time = old_time + new_time;
        if let Some(last) = new.last() {
            held.until = held.until + new_time;
            held.through = Some(last.0.clone());
        }
    }

    pub fn end(&mut self, device: DeviceId, hold: Hold) {
        hold.at.and_then(|at| self.0.remove(&(device, hold.name, at.number)));
    }

    pub fn expire(&mut self, is_hosted: impl Fn(Scope) -> bool, now: Moment) {
        self.0.retain(|_, Held { cut, until, read_at, page_time, .. }| {
            now - *read_at < IDLE_MAX + *page_time && now < *until && is_hosted(cut.scope())
        });
    }

    fn has_room(&self, device: DeviceId) -> bool {
        self.0.len() < HELD_MAX && self.has_share(device)
    }

    fn has_share(&self, device: DeviceId) -> bool {
        self.count(device) < HELD_PER_DEVICE_MAX
    }

    fn count(&self, device: DeviceId) -> usize {
        self.0.keys().filter(|(holder, ..)| *holder == device).count()
    }

    /// Gives up a cut that has been idle for long, or else one of the device that has the most.
    ///
    /// A cut in use goes only to even the shares, so reads cannot end each other in turn. And a device's only cut is safe for
    /// as long as another has two. A device that has used up its share can give up only its own.
    fn make_room(&mut self, device: DeviceId, now: Moment) {
        let (has_share, own) = (self.has_share(device), self.count(device));
        let spare = self.0.iter().filter_map(|(&key @ (holder, ..), held)| {
            let (count, idle) = (self.count(holder), now - held.read_at);
            let may_go = match idle {
                _ if holder == device => idle >= IDLE_WHEN_FULL_MAX,
                _ if !has_share => false,
                _ if idle >= IDLE_MAX => true,
                _ => count > own + usize::from(idle < IDLE_WHEN_FULL_MAX),
            };
            may_go.then_some((idle >= IDLE_MAX, count, idle, key))
        });
        if let Some((.., key)) = spare.max() {
            self.0.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::protocol::Standing;
    use seamline_core::{Dot, LaneId, Op, Position, Row, ServerId, WriterId};
    use seamline_store::disk::Result;
    use seamline_store::storage::Database;
    use seamline_store::{Frontier, Readiness, State, Step};

    use super::*;

    fn state_with_a_cut(directory: &std::path::Path, scope: Scope) -> Result<(State, Position)> {
        let mut state = State::open(Box::new(Database::open(directory)?), 1)?;
        state.start_scope(scope, Readiness::Replaying(Frontier::default()))?;
        state.replay(scope, Vec::new(), Frontier::default())?;
        let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 1 };
        state.apply(Step { position, causes: Vec::new(), groups: Vec::new() })?;
        Ok((state, position))
    }

    #[test]
    fn a_few_devices_cannot_take_every_held_cut() {
        [4, 5, HELD_MAX as u64 - 1].into_iter().for_each(read_slowly_beside);
    }

    /// What is left of limits-16.
    #[test]
    #[should_panic(expected = "no cut is held for it")]
    fn many_devices_cannot_take_every_held_cut() {
        read_slowly_beside(HELD_MAX as u64);
    }

    /// So many devices take all that they can, before a read begins and while each of its pages is on its way.
    fn read_slowly_beside(thieves: u64) {
        let (directory, scope) = (tempfile::tempdir().unwrap(), "north".parse().unwrap());
        let (state, position) = state_with_a_cut(directory.path(), scope).unwrap();
        let (mut holds, mut now, honest) = (Holds::default(), Moment::default(), DeviceId(99));
        let mut names = 0..;
        let mut steal = |holds: &mut Holds, now| {
            for name in names.by_ref().take(4 * HELD_MAX) {
                holds.begin(DeviceId(name % thieves), name, || state.snapshot(scope), now);
            }
        };
        steal(&mut holds, now);
        holds.begin(honest, 0, || state.snapshot(scope), now);
        for _ in 0..5 {
            let hold = Hold { name: 0, at: Some(position) };
            assert!(holds.get(honest, hold, scope, now).is_some(), "no cut is held for it");
            now = now + Duration::from_secs(33);
            steal(&mut holds, now);
        }
    }

    /// At 64 kbit/s a page takes 33 s, and this read has 5 MiB. At 4 kbit/s a page takes nine minutes.
    #[test]
    fn a_read_that_goes_on_keeps_its_cut_however_long_it_takes() {
        for page_s in [33, 528] {
            assert_eq!(pages_of_one_cut(20, page_s, |page| page), 20, "its read must begin again");
        }
    }

    #[test]
    fn a_device_cannot_keep_a_cut_by_reading_the_same_rows_again() {
        assert!(pages_of_one_cut(1000, 33, |page| page % 2) < 100);
    }

    /// How many of so many full pages are of the held cut, if each takes so long and has a key with that number.
    fn pages_of_one_cut(pages: u32, page_s: u64, number: impl Fn(u32) -> u32) -> u32 {
        let (directory, scope) = (tempfile::tempdir().unwrap(), "north".parse().unwrap());
        let (state, position) = state_with_a_cut(directory.path(), scope).unwrap();
        let (mut holds, start, slow) = (Holds::default(), Moment::default(), DeviceId(1));
        holds.begin(slow, 0, || state.snapshot(scope), start);
        let mut row = Row::default();
        let write = Op::Write { replaces: Vec::new(), value: vec![0; 256 << 10].into() };
        row.merge(Dot { writer: WriterId([1; 10]), sequence: 1 }, &write);
        for page in 1..pages {
            let rows = vec![(format!("{:04}", number(page)), row.clone()).into()];
            let standing = Some(Standing { since: position.number, at: position });
            holds.note_page(
                slow,
                0,
                &Page { rows, stopped_at: None, marks: Vec::new(), late: [].into(), standing },
            );
            let (hold, now) =
                (Hold { name: 0, at: Some(position) }, start + page * Duration::from_secs(page_s));
            holds.expire(|_| true, now);
            if holds.get(slow, hold, scope, now).is_none() {
                return page;
            }
        }
        pages
    }

    #[test]
    fn a_device_that_asks_for_more_than_its_share_ends_no_slow_read_of_another() -> Result<()> {
        let (directory, scope) = (tempfile::tempdir().unwrap(), "north".parse().unwrap());
        let (state, position) = state_with_a_cut(directory.path(), scope)?;
        let (mut holds, start) = (Holds::default(), Moment::default());
        let (slow, thief, later) = (DeviceId(1), DeviceId(2), start + 2 * IDLE_WHEN_FULL_MAX);
        holds.begin(slow, 0, || state.snapshot(scope), start);
        (0..100).for_each(|name| holds.begin(thief, name, || state.snapshot(scope), later));
        let hold = Hold { name: 0, at: Some(position) };
        assert!(holds.get(slow, hold, scope, later).is_some(), "its read must begin again");
        assert_eq!(holds.0.len(), 1 + HELD_PER_DEVICE_MAX);
        Ok(())
    }
}
