//! Brings one device's copy of one shape up to the latest cut.
//!
//! A device that is only a little behind gets the shape's recent changes from memory. One that is further behind
//! needs a *pass* over the shape's keys, for the rows stamped later than its copy. A pass holds no snapshot: the
//! state moves on beneath it, and at its end the copy is merely no older than the cut at which the pass began.
//! That is usually recent enough for memory to do the rest, and otherwise another, shorter pass follows. The
//! device shows none of it until a cut says that it is whole, and can resume a pass on any host.

use std::ops::ControlFlow;
use std::sync::Arc;

use seamline_core::Shape;
use seamline_core::protocol::{Bookmark, KeyedRow, Progress, ShapeId, Stage, Watched};

use super::watches::{Watch, is_used_up};
use crate::disk::Result;
use crate::state::{Stamp, State};

/// A row that is passed over costs a page this much, so that a page with nothing new still ends.
const SKIPPED_ROW_BYTES: usize = 32;

/// A cut that a device's rows are no older than, as this server and as any server knows it.
#[derive(Clone)]
pub(super) struct Age {
    pub stamp: Stamp,
    pub bookmark: Arc<Bookmark>,
}

pub(super) struct Follower {
    id: ShapeId,
    pub shape: Shape,
    /// Whether the device shows the shape, so that no cut can be sent without it.
    pub is_held: bool,
    /// Whether the device has staged rows, so that the next cut must list the shape even with no changes.
    pub is_staged: bool,
    /// The age of the device's rows, or during a pass, of those still to be passed. None if it has none.
    since: Option<Age>,
    pass: Option<Pass>,
}

struct Pass {
    through: Option<String>,
    began: Age,
}

/// What a device needs next for one shape.
pub(super) enum Next {
    /// These rows bring it to the latest cut.
    Ready(Vec<KeyedRow>),
    /// It needs this first.
    Stage(Box<Stage>),
    /// The state must be scanned.
    Scan,
}

impl Follower {
    /// Picks up from what the device says it has, as far as this server can make sense of it.
    pub fn resume(watched: Watched, shown: Option<&Bookmark>, state: &State) -> Self {
        let Watched { id, shape, held, staged, .. } = watched;
        let age = |bookmark: &Bookmark| {
            Some(Age { stamp: state.stamp_of(bookmark)?, bookmark: Arc::new(bookmark.clone()) })
        };
        let resumed = |Progress { through, began, since, .. }: &Progress| {
            let since = match since {
                Some(since) => Some(age(since)?),
                None => None,
            };
            let pass = Pass { through: Some(through.clone()), began: age(began)? };
            Some((since, Some(pass).filter(|_| !through.is_empty())))
        };
        let (since, pass) = match &staged {
            Some(progress) => resumed(progress).unwrap_or((None, None)),
            None => (shown.filter(|_| held).and_then(age), None),
        };
        Self { id, shape, is_held: held, is_staged: staged.is_some(), since, pass }
    }

    /// The cut after which it needs the shape's changes, if it has rows.
    pub fn since(&self) -> Option<Stamp> {
        self.since.as_ref().map(|age| age.stamp)
    }

    pub fn needs_scan(&self, watch: &Watch) -> bool {
        self.is_in_pass() || self.since.as_ref().is_none_or(|since| !watch.reaches(since.stamp))
    }

    pub fn is_in_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// What the device needs next, short of a scan.
    pub fn next(&mut self, watch: &Watch, state: &State, now: &Age, bytes_max: usize) -> Result<Next> {
        let needs_scan = self.needs_scan(watch);
        let Some(since) = self.since.as_mut().filter(|_| !needs_scan) else { return Ok(Next::Scan) };
        let recent = watch.since(since.stamp, bytes_max);
        let Some(stamp) = recent.stopped_at else { return Ok(Next::Ready(recent.rows)) };
        // The cut that these rows reach has no bookmark at hand, so an older one stands in for it.
        since.stamp = stamp;
        // They must then be no older than that bookmark, and as they were at `stamp` they may be: another host's
        // bookmark is ahead of the stamp that it is resumed from. If the device moved on now, a third host would
        // see no reason to send them again. So they go as they are now.
        let current = |keyed: &KeyedRow| {
            let row = Some(state.row(self.shape.scope, &keyed.0)?).filter(|row| !is_used_up(&keyed.0, row));
            Ok(Arc::new((keyed.0.clone(), row.unwrap_or_default())))
        };
        let rows = recent.rows.iter().map(current).collect::<Result<_>>()?;
        Ok(Next::Stage(Box::new(self.stage(false, rows, now))))
    }

    /// Scans one page. Returns what to stage, if anything.
    pub fn scan(&mut self, state: &State, now: &Age, page_bytes: usize) -> Result<Option<Stage>> {
        let Shape { scope, prefix } = &self.shape;
        let is_forgotten = |age: &Age| !state.remembers_since(*scope, age.stamp);
        if self.since.as_ref().is_some_and(is_forgotten) {
            (self.since, self.pass) = (None, None);
        }
        let from_scratch = self.since.is_none() && self.pass.is_none();
        let pass = self.pass.get_or_insert_with(|| Pass { through: None, began: now.clone() });
        let since = self.since.as_ref().map(|age| age.stamp);

        let (mut rows, mut bytes, mut stopped_at) = (Vec::new(), 0, None);
        state.scan(*scope, prefix, pass.through.as_deref(), |stored| {
            bytes += SKIPPED_ROW_BYTES;
            if since.is_none_or(|since| stored.stamp > since) {
                bytes += stored.bytes();
                let row =
                    Some(stored.decode()?).filter(|row| !row.is_empty() && !is_used_up(stored.key, row));
                if row.is_some() || since.is_some() {
                    rows.push(Arc::new((stored.key.to_owned(), row.unwrap_or_default())));
                }
            }
            stopped_at = (bytes >= page_bytes).then(|| stored.key.to_owned());
            Ok(if stopped_at.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        match stopped_at {
            Some(key) => pass.through = Some(key),
            None => self.since = self.pass.take().map(|pass| pass.began),
        }
        Ok((from_scratch || !rows.is_empty()).then(|| self.stage(from_scratch, rows, now)))
    }

    fn stage(&mut self, from_scratch: bool, rows: Vec<KeyedRow>, now: &Age) -> Stage {
        self.is_staged = true;
        let bookmark = |age: &Age| Bookmark::clone(&age.bookmark);
        let since = self.since.as_ref().map(bookmark);
        let (through, began) = match &self.pass {
            Some(pass) => (pass.through.clone().unwrap_or_default(), bookmark(&pass.began)),
            // No key is empty, so this says that no pass is under way.
            None => (String::new(), since.clone().expect("a finished pass leaves an age")),
        };
        let progress = Progress { through, began, since, latest: now.bookmark.position };
        Stage { shape: self.id, from_scratch, rows, progress }
    }

    /// The device has been sent a cut that covers this shape.
    pub fn on_shown(&mut self, now: &Age) {
        (self.is_held, self.is_staged, self.since) = (true, false, Some(now.clone()));
    }
}

#[cfg(test)]
#[cfg(feature = "shell")]
mod tests {
    use std::time::Duration;

    use seamline_core::{Dot, Edit, Group, LaneId, Op, Position, ServerId, WriterId};

    use super::*;
    use crate::SessionId;
    use crate::cuts::watches::Watches;
    use crate::lanes::{Frontier, Step};
    use crate::state::Readiness;
    use crate::storage::Database;

    #[test]
    fn a_row_is_never_staged_as_it_was_some_cuts_ago() -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        let mut state = State::open(Box::new(Database::open(directory.path())?), 1)?;
        let shape = Shape::new("site".parse().unwrap(), "");
        state.start_scope(shape.scope, Readiness::Replaying(Frontier::default()))?;
        state.replay(shape.scope, Vec::new(), Frontier::default())?;
        let mut watches = Watches::default();
        watches.add(&shape, (SessionId(1), ShapeId(1)), Duration::ZERO, state.stamp());

        let position = |number| Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number };
        for sequence in 1..=3 {
            let edits = vec![Edit { scope: shape.scope, key: "count".into(), op: Op::Add(1) }];
            let group = Group { dot: Dot { writer: WriterId([1; 10]), sequence }, home: shape.scope, edits };
            let applied = state.apply(Step {
                position: position(sequence),
                causes: Vec::new(),
                groups: vec![group],
            })?;
            watches.record(&applied.rows[0], state.stamp(), usize::MAX, &mut |_, _| ());
        }

        let bookmark = Arc::new(Bookmark { position: position(3), includes: Vec::new() });
        let now = Age { stamp: state.stamp(), bookmark };
        let since = Some(Age { stamp: Stamp(0), ..now.clone() });
        let watch = watches.get(&shape);
        let mut follower =
            Follower { id: ShapeId(1), shape, is_held: true, is_staged: false, since, pass: None };
        let Next::Stage(stage) = follower.next(watch, &state, &now, 1)? else { panic!("it fits no cut") };
        assert_eq!(stage.rows[0].1.count, 3);
        Ok(())
    }
}
