//! The cuts that go to one device.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_cluster::{Current, SessionId, TICK_INTERVAL, Wait};
use seamline_core::limits::HEARTBEAT_INTERVAL;
use seamline_core::protocol::{Cut, KeyedRow, ShapeId, Stage, ToDevice};
use seamline_core::roll::Enrolments;
use seamline_core::{DeviceId, Dot, Moment, Position, Scope, WriterId, codec, fail_point, invariant};
use seamline_store::disk::Result;

use super::follower::{Age, Follower, Next};
use super::late::LateGroups;
use super::page::Budget;
use super::watches::Watches;
use super::window::Window;
use crate::outbox::Outbox;
use crate::sessions::seals::seals_for;

/// One step can change far more than a page, in each of several shapes. Past this much, a cut's rows are staged first,
/// a shape at a time, so that every message fits a frame.
const CUT_BYTES_MAX: usize = 4 << 20;
/// A page with fewer rows is short, or is mostly values.
const ABRIDGED_ROWS_MIN: usize = 128;

pub(super) struct Feed {
    session: SessionId,
    pub home: Scope,
    device: DeviceId,
    pub followers: BTreeMap<ShapeId, Follower>,
    /// The device's runs, and those of their marks that it has not been told.
    pub writers: Vec<WriterId>,
    pub marks: BTreeMap<WriterId, u64>,
    pub late: LateGroups,
    has_told_marks: bool,
    /// Whether the cluster is recovering from a restore, or from lost history.
    pub is_withheld: bool,
    /// The count of enrolments that the device was last told.
    enrolments: i64,
    /// Answers that must follow the next cut.
    pub after_cut: Vec<ToDevice>,
    /// Whether a cut is owed even if it is empty.
    pub is_owed: bool,
    pub window: Window,
    pub cut_at: Moment,
    /// When the oldest unsent row that the device wants at once was merged.
    pub news_at: Option<Moment>,
    /// When such rows were last sent, and how long the oldest had waited.
    news_sent_at: Option<Moment>,
    news_waited: Duration,
    /// When the feed is next to be served, if it is in the schedule; and whether it is in the queue for scans.
    pub due_at: Option<Moment>,
    pub is_scanning: bool,
    /// Whether it is in the queue for a further piece.
    pub is_behind: bool,
    /// How many rows its shapes have taken from the wake.
    pub reached_back_rows: usize,
    /// Whether changes have been staged to keep it up since its last scan.
    has_kept_up: bool,
}

/// Why a feed stopped.
pub(super) struct Served {
    /// It has more to send from memory.
    pub has_more: bool,
    /// It needs a scan.
    pub needs_scan: bool,
}

impl Feed {
    pub fn new(
        session: SessionId,
        (device, home): (DeviceId, Scope),
        writers: Vec<WriterId>,
        late: LateGroups,
        now: Moment,
    ) -> Self {
        Self {
            session,
            home,
            device,
            followers: BTreeMap::new(),
            writers,
            marks: BTreeMap::new(),
            late,
            has_told_marks: false,
            is_withheld: false,
            enrolments: 0,
            after_cut: Vec::new(),
            is_owed: true,
            window: Window::default(),
            cut_at: now,
            news_at: None,
            news_sent_at: None,
            news_waited: Duration::ZERO,
            due_at: None,
            is_scanning: false,
            is_behind: false,
            reached_back_rows: 0,
            has_kept_up: false,
        }
    }

    /// Whether it is owed rows at once, or has been within a tick.
    pub fn has_had_news(&self, now: Moment) -> bool {
        self.news_at.is_some() || self.news_sent_at.is_some_and(|at| now - at <= TICK_INTERVAL)
    }

    /// When to send a cut that only tells the device what it did itself: with this step's receipt, if the last cut is old
    /// enough. Otherwise it is left for the next receipt or heartbeat to take along.
    pub fn echo_at(&self, interval: Duration, now: Moment) -> Moment {
        if self.cut_at + interval <= now {
            now
        } else {
            (self.cut_at + interval).max(now + HEARTBEAT_INTERVAL)
        }
    }

    /// How long the rows that it wants at once are held up, here and by its own slowness. None if it has had none for
    /// as long as `within`, or is absent.
    pub fn news_delay(&self, within: Duration, now: Moment) -> Option<Duration> {
        let last = self.news_sent_at.filter(|&at| now - at <= within).map(|_| self.news_waited);
        let wait = last.max(self.news_at.map(|at| now - at))?;
        Some(wait + self.window.lag(now)?)
    }

    /// Tells the device the marks that the next cut will have, if it has not been told any in this way.
    ///
    /// If that cut `may_be_far_off`, they stop one group short. A device takes a receipt only for a group that it has uploaded.
    pub fn tell_marks_once(&mut self, may_be_far_off: bool, outbox: &mut Outbox) {
        if !std::mem::replace(&mut self.has_told_marks, true) {
            let marks = self
                .marks
                .iter()
                .map(|(&writer, &mark)| Dot { writer, sequence: mark.saturating_sub(may_be_far_off.into()) });
            outbox.tell_device(self.session, ToDevice::Marks(marks.collect()));
        }
    }

    /// Whether its cuts wait for the recovery's end, or for its late groups. Laid over a cut, those would bring back what others
    /// have since replaced. But after lost history a device holds a refund back until it has read its sale, which takes a cut.
    pub fn must_wait(&self, current: &Current) -> bool {
        let awaits_answer = !self.after_cut.is_empty() && !current.topology.incarnation.is_restored();
        self.is_withheld
            || !(self.late.are_all_merged() || awaits_answer || fail_point!("cut-before-late-groups"))
    }

    pub fn tell_enrolments(&mut self, count: i64, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.enrolments, count) != count {
            outbox.tell_device(self.session, ToDevice::Enrolments(Enrolments::of_count(count)));
        }
    }

    pub fn has_room(&self) -> bool {
        self.window.has_room()
    }

    /// Sends a cut if every held shape can be brought to it. A new shape that cannot joins a later one.
    pub fn serve(
        &mut self,
        watches: &Watches,
        latest: &Age,
        page_bytes: usize,
        current: &Current,
        outbox: &mut Outbox,
    ) -> Served {
        let mut served = Served { has_more: false, needs_scan: false };
        let (mut ready, mut stages, mut is_whole) = (Vec::new(), Vec::new(), true);
        let mut room_bytes = CUT_BYTES_MAX;
        for (&id, follower) in &mut self.followers {
            if room_bytes == 0 {
                is_whole = false;
                break;
            }
            match follower.next(
                watches.get(&follower.shape),
                current.state,
                latest,
                page_bytes,
                &mut room_bytes,
            ) {
                Next::Ready(rows) => {
                    ready.push((id, rows));
                    continue;
                }
                Next::Stage(stage) => {
                    served.has_more = true;
                    stages.push(*stage);
                }
                Next::Scan => served.needs_scan = true,
            }
            is_whole &= !follower.is_held || fail_point!("cut-leaves-a-shape-behind");
        }
        stages.into_iter().for_each(|stage| self.send_stage(stage, current, outbox));
        if is_whole {
            self.send_cut(ready, latest, current, outbox);
        }
        // Changes never take the window's last place twice running, or they could keep a pass from ever going on.
        let places_min = if served.needs_scan && self.has_kept_up { 2 } else { 1 };
        if (served.has_more || served.needs_scan) && self.window.places() >= places_min {
            self.keep_up(watches, latest, current, outbox);
        }
        served
    }

    /// Stages the pressing changes of the shapes that the device could not be shown.
    fn keep_up(&mut self, watches: &Watches, latest: &Age, current: &Current, outbox: &mut Outbox) {
        let mut room_bytes = CUT_BYTES_MAX;
        let stage =
            |it: &mut Follower| it.keep_up(watches.get(&it.shape), current.state, latest, &mut room_bytes);
        for stage in Vec::from_iter(self.followers.values_mut().filter_map(stage)) {
            self.has_kept_up = true;
            self.send_stage(stage, current, outbox);
        }
    }

    /// Scans one page for the first shape that needs it. Held shapes go first, since cuts wait for them.
    /// Returns the size of what it has sent, which one large row can make far more than a page.
    pub fn scan(
        &mut self,
        watches: &mut Watches,
        latest: &Age,
        budget: &mut Budget,
        current: &Current,
        outbox: &mut Outbox,
    ) -> Result<usize> {
        self.has_kept_up = false;
        let behind =
            self.followers.values_mut().filter(|follower| follower.needs_scan(watches.get(&follower.shape)));
        let can_wait = |it: &Follower| it.is_in_pass() && it.needs_page(watches.get(&it.shape));
        if let Some(follower) = behind.min_by_key(|follower| (!follower.is_held, can_wait(follower)))
            && let Some(stage) = follower.scan(watches, current.state, latest, budget)?
        {
            self.announce_stage(&stage, current, outbox);
            let message = if stage.rows.len() >= ABRIDGED_ROWS_MIN {
                ToDevice::AbridgedStage(stage.into())
            } else {
                ToDevice::Stage(stage)
            };
            let bytes = codec::encoded_len(&message);
            outbox.tell_device(self.session, message);
            return Ok(bytes);
        }
        Ok(0)
    }

    fn send_seals<'a>(
        &self,
        rows: impl Iterator<Item = &'a KeyedRow>,
        cut: Position,
        current: &Current,
        outbox: &mut Outbox,
    ) {
        if let Some(seals) = seals_for(rows, (self.device, cut), current) {
            outbox.tell_device(self.session, seals);
        }
    }

    fn send_stage(&mut self, stage: Stage, current: &Current, outbox: &mut Outbox) {
        self.announce_stage(&stage, current, outbox);
        outbox.tell_device(self.session, ToDevice::Stage(stage));
    }

    /// Does all that must come before a stage is sent.
    fn announce_stage(&mut self, stage: &Stage, current: &Current, outbox: &mut Outbox) {
        self.window.on_sent(current.now);
        outbox.counts.rows_sent += stage.rows.len() as u64;
        self.send_seals(stage.rows.iter(), stage.progress.latest, current, outbox);
    }

    fn send_cut(
        &mut self,
        mut shapes: Vec<(ShapeId, Vec<KeyedRow>)>,
        latest: &Age,
        current: &Current,
        outbox: &mut Outbox,
    ) {
        // The server's cuts only move forward, and so those of a device do.
        invariant!(
            current.state.position() == Some(latest.bookmark.position),
            "a device is sent the latest cut"
        );
        let held = self.followers.values().filter(|follower| follower.is_held).count();
        let brought = shapes.iter().filter(|(id, _)| self.followers[id].is_held).count();
        invariant!(brought == held, "a cut brings every shape that the device shows");
        shapes.retain(|(id, rows)| {
            let follower = self.followers.get_mut(id).expect("the shape is followed");
            let has_news = follower.is_staged || !rows.is_empty();
            follower.on_shown(latest);
            has_news
        });
        if let Some(news_at) = self.news_at.take() {
            self.news_sent_at = Some(current.now);
            self.news_waited = current.now - news_at;
            outbox.waited(Wait::MergeToCut, self.news_waited);
        }
        if shapes.is_empty() && self.marks.is_empty() && !self.is_owed {
            return;
        }
        let marks =
            std::mem::take(&mut self.marks).into_iter().map(|(writer, sequence)| Dot { writer, sequence });
        let cut = Cut { bookmark: (*latest.bookmark).clone(), marks: marks.collect(), shapes };
        let counts = &mut outbox.counts;
        counts.cuts_sent += 1;
        counts.cut_metadata_bytes += codec::encoded_len(&(&cut.bookmark, &cut.marks)) as u64;
        counts.rows_sent += cut.shapes.iter().map(|(_, rows)| rows.len() as u64).sum::<u64>();
        self.window.on_sent(current.now);
        self.cut_at = current.now;
        self.is_owed = false;
        self.send_seals(cut.shapes.iter().flat_map(|(_, rows)| rows), cut.bookmark.position, current, outbox);
        outbox.tell_device(self.session, ToDevice::Cut(cut));
        self.after_cut.drain(..).for_each(|answer| outbox.tell_device(self.session, answer));
    }
}
