//! Merging parked groups. A *courier* is a session with no connection, which stands for one device.
//!
//! For each page of that device's groups it greets with their cut, waits for the welcome, uploads them, and removes their rows at
//! the receipt. So it waits for their causes, takes its turn for credit, has them checked, and meets lost history by the rules that
//! hold for the device. A group that the device brings too is merged once, as after any failover.
//!
//! It [stands by](super::lookout) while the devices deliver, and so mostly has only rows to remove.
//!
//! It keeps nothing that matters in memory. Any host may take over at any time, and two at once only repeat some work.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use seamline_cluster::{Action, Current, RollStage, SessionId};
use seamline_core::protocol::{Goodbye, Hello, OwnGroup, ToDevice, ToServer, Upload};
use seamline_core::{Dot, Edit, Format, LifeId, Moment, Negotiated, RunId, Scope, fail_point};
use seamline_seam::Seams;
use seamline_store::disk::Result;

use super::Stage;
use super::lookout::{Arrivals, Lookout};
use super::rows::{self, Greeting, Origin, Page, Parked};
use crate::access::{Entitlement, kept_group};
use crate::outbox::Outbox;
use crate::sessions::{Session, Sessions};

/// No connection's number gets this far.
const SESSIONS: Range<u64> = 1 << 62..1 << 63;
/// No credit holds back the reading and removal of rows, so this does. Each step counts as at least one.
const ROWS_PER_TICK: usize = 2048;
const ROWS_PER_TURN: usize = 256;
/// So many couriers may set out at a tick, less those that await a receipt. Devices that come late then find most of the work left.
const DEPARTURES_MAX: usize = 32;
/// So many removals may wait for the lane.
const REMOVALS_MAX: usize = 16;
/// A group may be rejected once for each of its rights that has to be written off.
const REJECTIONS_MAX: u32 = 64;

#[derive(Default)]
pub(in crate::sessions) struct Couriers {
    all: BTreeMap<Origin, Courier>,
    by_session: BTreeMap<SessionId, Origin>,
    sessions_begun: u64,
    /// Those that can take a step, in turn.
    due: VecDeque<Origin>,
    rows_left: usize,
    arrivals: Arrivals,
    /// The homes whose devices have been expected back, since they last had no parked groups or were held by a roll call.
    expected: BTreeSet<Scope>,
    /// See [`super::Peers::logs_heard_at`].
    pub(super) logs_heard_at: Option<Moment>,
}

#[derive(Default)]
struct Courier {
    step: Step,
    session: Option<SessionId>,
    is_due: bool,
    /// The versions of its device's row in the list.
    listing: Vec<Dot>,
    lookout: Lookout,
    /// Whether it has begun to deliver. Until then, whatever is merged was brought by the device.
    has_set_out: bool,
    /// The runs that it has found to follow others, each waiting for the one after it here.
    waiting_runs: Vec<RunId>,
    /// The greeting whose cut it was told to give up.
    given_up: Option<Greeting>,
    /// The group that was last found to follow a gap, and when it first was.
    gap: Option<(OwnGroup, Moment)>,
    /// The group that has turned out to skip some.
    skipping: Option<OwnGroup>,
    /// Since its last receipt. After one, it uploads a group at a time, so that the others are not rejected with it.
    rejections: u32,
}

#[derive(Default)]
enum Step {
    /// To find the oldest run.
    #[default]
    Choose,
    /// To greet for the page that begins with this group.
    Greet(OwnGroup),
    AwaitWelcome(Trip),
    Upload(Trip),
    /// With the page's last group, and the edits that remove it.
    AwaitReceipt(Trip, OwnGroup, Vec<Edit>),
    Remove(OwnGroup, Vec<Edit>),
    /// Until the cut has this edit, which is the last of those.
    AwaitRemoval(Edit),
    /// It has found nothing to do, and will not until its device parks more, or this changes.
    Rest(Restraints),
}

/// What keeps a home's couriers from finishing.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Restraints {
    holds_late_groups: bool,
    may_be_parking: bool,
}

#[derive(Clone)]
struct Trip {
    session: SessionId,
    first: OwnGroup,
    greeting: Greeting,
    is_late: bool,
}

pub(in crate::sessions) fn is_courier(session: SessionId) -> bool {
    SESSIONS.contains(&session.0)
}

impl Couriers {
    /// Takes what the sessions have said to couriers out of their outbox.
    pub fn intercept(&mut self, outbox: &mut Outbox) {
        if self.sessions_begun == 0 {
            return;
        }
        let is_ours = |action: &mut Action<_>| matches!(*action, Action::Device(id, _) | Action::Close(id) if is_courier(id));
        for action in outbox.actions.extract_if(.., is_ours) {
            match action {
                Action::Device(session, message) => self.hear(session, Some(message)),
                Action::Close(session) => self.hear(session, None),
                _ => unreachable!("only those were taken"),
            }
        }
    }

    /// Takes a message, or the end of the session.
    fn hear(&mut self, session: SessionId, message: Option<ToDevice>) {
        let Some(&origin) = self.by_session.get(&session) else { return };
        let courier = self.all.get_mut(&origin).expect("a session's courier exists");
        courier.step = match (std::mem::take(&mut courier.step), message) {
            (Step::AwaitWelcome(trip), Some(ToDevice::Welcome)) => Step::Upload(trip),
            (Step::AwaitWelcome(trip), Some(ToDevice::StartOver(_))) => {
                courier.given_up = Some(trip.greeting.clone());
                Step::AwaitWelcome(trip)
            }
            (Step::AwaitReceipt(_, last, removals), Some(ToDevice::Receipt(dot)))
                if dot == last.dot(origin.1) =>
            {
                courier.rejections = 0;
                Step::Remove(last, removals)
            }
            (step, Some(ToDevice::Goodbye(Goodbye::Rejected(_)))) => {
                courier.rejections += 1;
                step
            }
            (Step::AwaitWelcome(trip) | Step::Upload(trip) | Step::AwaitReceipt(trip, ..), None) => {
                self.by_session.remove(&session);
                courier.session = None;
                // It goes on at the next tick.
                courier.step = Step::Greet(trip.first);
                return;
            }
            (step, _) => step,
        };
        if matches!(courier.step, Step::Upload(_) | Step::Remove(..)) {
            self.make_due(origin);
        }
    }

    fn make_due(&mut self, origin: Origin) {
        if !std::mem::replace(&mut self.all.entry(origin).or_default().is_due, true) {
            self.due.push_back(origin);
        }
    }

    /// Takes a device's row in the list.
    fn follow(&mut self, origin: Origin, listing: Vec<Dot>, restraints: Restraints) -> &mut Courier {
        let courier = self.all.entry(origin).or_default();
        let has_parked_more = courier.listing != listing;
        if has_parked_more {
            courier.listing = listing;
            courier.lookout = Lookout::AtStart;
        }
        if matches!(courier.step, Step::Rest(earlier) if has_parked_more || earlier != restraints) {
            courier.step = Step::Choose;
        }
        courier
    }

    /// Lets those go on that need not stand by. A roll call holds its devices, so the couriers of those homes never do.
    fn dispatch(&mut self, is_in_roll_call: impl Fn(Scope) -> bool) {
        let under_way = self.all.values().filter(|it| matches!(it.step, Step::AwaitReceipt(..))).count();
        let mut departures = under_way..DEPARTURES_MAX;
        let are_devices_delivering =
            self.arrivals.are_brisk() && self.all.values().any(|it| it.lookout != Lookout::AllMerged);
        let mut due = Vec::new();
        for (&origin, courier) in &mut self.all {
            let goes_on = match courier.step {
                Step::AwaitWelcome(_) | Step::AwaitReceipt(..) | Step::Rest(_) => false,
                _ if courier.has_set_out || is_in_roll_call(origin.0) => true,
                _ if are_devices_delivering => false,
                _ if courier.lookout == Lookout::AllMerged => true,
                _ => {
                    courier.has_set_out = departures.next().is_some();
                    courier.has_set_out
                }
            };
            due.extend(goes_on.then_some(origin));
        }
        due.into_iter().for_each(|origin| self.make_due(origin));
    }

    /// Whether a turn could do anything now.
    pub fn has_work(&self) -> bool {
        !self.due.is_empty() && self.rows_left > 0
    }
}

impl Sessions {
    /// Has a courier at work for each device of these homes that has parked groups. Removes the notices of those that have merged all.
    pub(super) fn tend_couriers(&mut self, homes: &BTreeSet<Scope>, current: &Current) -> Result<()> {
        let (mut origins, mut expected) = (BTreeSet::new(), BTreeSet::new());
        let (mut arrived, mut scans_left) = (0, ROWS_PER_TICK);
        for &home in homes.iter().filter(|_| !fail_point!("parked-groups-wait-for-their-till")) {
            let devices = rows::devices(home, current.state)?;
            let (has_rows, mut are_merged) = (!devices.is_empty(), true);
            if has_rows {
                let restraints = self.restraints(home, current)?;
                let is_in_roll_call = self.lost_history.region.awaits(home);
                expected.extend((!is_in_roll_call).then_some(home));
                for (device, listing) in devices {
                    let courier = self.couriers.follow((home, device), listing, restraints);
                    if !is_in_roll_call {
                        let groups =
                            courier.lookout.advance((home, device), &mut scans_left, current.state)?;
                        arrived += if courier.has_set_out { 0 } else { groups };
                    }
                    are_merged &= courier.lookout == Lookout::AllMerged;
                    origins.insert((home, device));
                }
            }
            let may_leave_rows = current.format() >= Format::V37;
            if (!has_rows || (are_merged && may_leave_rows)) && self.uploads.clerk.own.is_empty() {
                self.remove_closed_notices(home, has_rows, current)?;
            }
        }
        for origin in Vec::from_iter(self.couriers.all.keys().copied().filter(|it| !origins.contains(it))) {
            self.end_trip(origin);
            self.couriers.all.remove(&origin);
        }
        let couriers = &mut self.couriers;
        couriers.due.retain(|origin| origins.contains(origin));
        couriers.rows_left = ROWS_PER_TICK;
        couriers.arrivals.note(arrived, current.now);
        if !expected.is_subset(&couriers.expected) {
            couriers.arrivals.expect(current.now);
        }
        couriers.expected = expected;
        couriers.dispatch(|home| self.lost_history.region.awaits(home));
        for session in couriers.by_session.keys() {
            self.sessions.entry(*session).and_modify(|session| session.heard_at = current.now);
        }
        Ok(())
    }

    /// Call it once all of a home's parked groups are merged. While it `has_rows` of them, the root must still say that much.
    fn remove_closed_notices(&mut self, home: Scope, has_rows: bool, current: &Current) -> Result<()> {
        // Its own may have been opened again since this cut, and the removal would replace that too.
        let is_reopened = self.parking.unserved.get(&home).is_some_and(|stage| *stage != Stage::Unasked);
        let notices = current.parking_notices()?.into_iter();
        let notices = notices.filter(|(_, notice)| !is_reopened || notice.far_host != current.me);
        let closed = notices.filter(|(_, notice)| notice.home == home && !notice.is_open(current));
        let mut edits = Vec::from_iter(closed.map(|(version, notice)| notice.removal(version, current)));
        if !has_rows {
            edits.extend(current.removal_of_unswept(home)?);
        } else if !edits.is_empty() {
            edits.push(current.note_of_unswept(home));
        }
        self.uploads.clerk.own.extend((!edits.is_empty()).then_some((current.topology.root, edits)));
        Ok(())
    }

    /// Lets the couriers that are due take some steps. Returns whether there are more to take at once.
    pub(in crate::sessions) fn run_couriers(&mut self, seams: &mut Seams, current: &Current) -> Result<bool> {
        self.couriers.intercept(&mut self.outbox);
        let turn_end = self.couriers.rows_left.saturating_sub(ROWS_PER_TURN);
        while self.couriers.rows_left > turn_end
            && self.uploads.clerk.own.len() < REMOVALS_MAX
            && let Some(origin) = self.couriers.due.pop_front()
        {
            self.courier(origin).is_due = false;
            self.couriers.rows_left -= 1;
            if current.state.hosts(origin.0) {
                self.take_step(origin, seams, current)?;
                self.couriers.intercept(&mut self.outbox);
            }
        }
        Ok(self.couriers.has_work() && self.uploads.clerk.own.len() < REMOVALS_MAX)
    }

    fn courier(&mut self, origin: Origin) -> &mut Courier {
        self.couriers.all.get_mut(&origin).expect("only couriers take steps")
    }

    fn take_step(&mut self, origin: Origin, seams: &mut Seams, current: &Current) -> Result<()> {
        let state = current.state;
        let next = match std::mem::take(&mut self.courier(origin).step) {
            Step::Choose => return self.choose_run(origin, current),
            Step::Greet(first) => return self.greet_for(origin, first, seams, current),
            Step::Upload(trip) => return self.upload_for(origin, trip, seams, current),
            Step::Remove(last, removals) => {
                self.end_trip(origin);
                let removal = removals.last().expect("a page has a group").clone();
                self.uploads.clerk.own.push_back((origin.0, removals));
                let next = OwnGroup { sequence: last.sequence + 1, ..last };
                self.couriers.make_due(origin);
                if rows::is_parked(origin, next, state)? {
                    Step::Greet(next)
                } else {
                    self.next_run(origin, last, current)?.map_or(Step::AwaitRemoval(removal), Step::Greet)
                }
            }
            Step::AwaitRemoval(removal) => {
                let versions = state.row(removal.scope, &removal.key)?.dots();
                let is_under_way = versions.iter().any(|version| removal.replaces().contains(version));
                if !is_under_way {
                    return self.choose_run(origin, current);
                }
                Step::AwaitRemoval(removal)
            }
            waiting => waiting,
        };
        self.courier(origin).step = next;
        Ok(())
    }

    /// The first group of the run that has waited for this one, if it follows directly.
    fn next_run(&mut self, origin: Origin, last: OwnGroup, current: &Current) -> Result<Option<OwnGroup>> {
        let runs = &mut self.courier(origin).waiting_runs;
        let [.., waiting, _] = runs[..] else { return Ok(None) };
        let next = rows::first(origin, Some(waiting), current.state)?.filter(|it| it.follows == Some(last));
        runs.pop_if(|_| next.is_some());
        Ok(next.map(|it| it.name))
    }

    /// Goes back by one run, or begins with the run that it has come to. A dishonest device's may follow each other in a circle.
    fn choose_run(&mut self, origin: Origin, current: &Current) -> Result<()> {
        let is_held = self.holds_late_groups(origin.0, current)?;
        let (state, runs) = (current.state, &mut self.courier(origin).waiting_runs);
        let run = runs.pop();
        match rows::first(origin, run, state)? {
            Some(parked) if is_held && parked.may_lack_causes() => {
                return self.rest(origin, current);
            }
            Some(Parked { name, follows: Some(earlier), .. })
                if !runs.contains(&earlier.run)
                    && !fail_point!("parked-runs-merge-in-any-order")
                    && rows::is_parked(origin, earlier, state)? =>
            {
                runs.extend([name.run, earlier.run])
            }
            Some(Parked { name, .. }) => {
                runs.push(name.run);
                self.courier(origin).step = Step::Greet(name);
            }
            None if run.is_some() => {}
            None if self.may_be_parking(origin.0, current)? => return self.rest(origin, current),
            None => {
                let removal = rows::removal_of_device(origin, state)?;
                self.uploads.clerk.own.extend(removal.map(|edit| (origin.0, vec![edit])));
                return self.rest(origin, current);
            }
        }
        self.couriers.make_due(origin);
        Ok(())
    }

    fn rest(&mut self, origin: Origin, current: &Current) -> Result<()> {
        let restraints = self.restraints(origin.0, current)?;
        let courier = self.courier(origin);
        courier.waiting_runs.clear();
        courier.step = Step::Rest(restraints);
        Ok(())
    }

    fn restraints(&self, home: Scope, current: &Current) -> Result<Restraints> {
        Ok(Restraints {
            holds_late_groups: self.holds_late_groups(home, current)?,
            may_be_parking: self.may_be_parking(home, current)?,
        })
    }

    /// Whether this server may have parked groups that the cut lacks, as a host can in a roll call. It must then take no device
    /// off the list, since a removal also replaces all that its own writer wrote before. The closing of its notice follows those groups.
    fn may_be_parking(&self, home: Scope, current: &Current) -> Result<bool> {
        let mut notices = current.parking_notices()?.into_iter();
        let is_open =
            notices.any(|(_, it)| it.home == home && it.far_host == current.me && it.is_open(current));
        Ok((is_open || self.parking.unserved.contains_key(&home))
            && !fail_point!("courier-unlists-its-own-parking"))
    }

    /// Whether the groups that may lack causes must wait for a roll call.
    fn holds_late_groups(&self, home: Scope, current: &Current) -> Result<bool> {
        let region = &self.lost_history.region;
        let is_calling = region.awaits(home) && region.stage() == RollStage::Calling;
        Ok((is_calling || current.may_lack_lost_region()?) && !fail_point!("courier-skips-the-roll-call"))
    }

    fn read_page(&mut self, origin: Origin, first: OwnGroup, current: &Current) -> Result<Page> {
        let groups_max =
            if (1..REJECTIONS_MAX).contains(&self.courier(origin).rejections) { 1 } else { usize::MAX };
        let page = rows::page(origin, first, groups_max, current.state)?;
        self.couriers.rows_left = self.couriers.rows_left.saturating_sub(page.groups.len());
        Ok(page)
    }

    fn greet_for(
        &mut self,
        origin: Origin,
        first: OwnGroup,
        seams: &mut Seams,
        current: &Current,
    ) -> Result<()> {
        let Page { groups, removals } = self.read_page(origin, first, current)?;
        let (Some(head), Some(last)) = (groups.first(), groups.last().map(|it| it.name)) else {
            return Ok(());
        };
        let mut are_merged = true;
        for parked in &groups {
            are_merged = are_merged && current.state.is_merged(origin.0, parked.name.dot(origin.1))?;
        }
        let is_held = self.holds_late_groups(origin.0, current)?;
        let courier = self.couriers.all.get_mut(&origin).expect("only couriers take steps");
        if are_merged || courier.rejections >= REJECTIONS_MAX {
            if !are_merged {
                // No host would take these from the device either, nor any that follow them.
                tracing::error!(device = %origin.1, "alarm: parked groups break the rules, and are dropped");
                self.uploads.forgers.catch_device(&head.greeting.identity, &mut self.outbox);
            }
            courier.step = Step::Remove(last, removals);
            self.couriers.make_due(origin);
            return Ok(());
        }
        let has_lost_cut = head.greeting.incarnation != current.topology.incarnation
            || courier.given_up.as_ref() == Some(&head.greeting);
        let is_late = head.is_late || has_lost_cut || courier.skipping == Some(first);
        if is_held && (is_late || head.may_lack_causes()) {
            return self.rest(origin, current);
        }
        let session = SessionId(SESSIONS.start + self.couriers.sessions_begun);
        courier.step = Step::AwaitWelcome(Trip { session, first, greeting: head.greeting.clone(), is_late });
        courier.session = Some(session);
        self.couriers.sessions_begun += 1;
        self.couriers.by_session.insert(session, origin);
        self.sessions.insert(session, session_for(&head.greeting, current));
        let hello = Hello {
            shown: head.greeting.shown.clone().filter(|_| !has_lost_cut),
            shapes: Vec::new(),
            runs: vec![first.run],
            late_runs: Vec::from_iter(is_late.then_some(first.sequence..last.sequence + 1)),
            run_ends: Vec::new(),
            life: LifeId(0),
            incarnation: current.topology.incarnation,
            topology_version: current.topology.version,
        };
        self.on_message(session, ToServer::Hello(hello), seams, current)
    }

    /// The latest cut now has the page's causes. If a later census lacks the group before too, that one is lost, or in quarantine.
    fn upload_for(&mut self, origin: Origin, trip: Trip, seams: &mut Seams, current: &Current) -> Result<()> {
        let (state, (home, device)) = (current.state, origin);
        let Page { groups, removals } = self.read_page(origin, trip.first, current)?;
        let Some(head) = groups.first().filter(|head| head.greeting == trip.greeting) else {
            self.end_trip(origin);
            return Ok(());
        };
        let (first, earlier) = (trip.first.dot(device), head.predecessor().map(|it| it.dot(device)));
        let in_quarantine = earlier.map(|dot| kept_group(state, home, dot)).transpose()?.flatten();
        if !trip.is_late && first.sequence > state.mark(home, first.writer)? + 1 {
            self.end_trip(origin);
            let logs_heard_at = self.couriers.logs_heard_at;
            let courier = self.courier(origin);
            courier.gap.take_if(|(group, _)| *group != trip.first);
            let (_, found_at) = *courier.gap.get_or_insert((trip.first, current.now));
            // The groups before may be parked on a silent server. It chooses again at the next tick.
            if logs_heard_at.is_none_or(|at| at < found_at) && !fail_point!("courier-skips-without-a-census")
            {
                return Ok(());
            }
            courier.skipping = Some(trip.first);
            courier.step = Step::Greet(trip.first);
            self.couriers.make_due(origin);
            return Ok(());
        }
        if let Some(earlier) = in_quarantine {
            self.uploads.detain(trip.session, earlier.dot.writer);
        }
        let (session, OwnGroup { run, sequence }) = (trip.session, trip.first);
        let last = OwnGroup { run, sequence: sequence + groups.len() as u64 - 1 };
        self.courier(origin).step = Step::AwaitReceipt(trip, last, removals);
        let upload = Upload { run, first: sequence, groups: groups.into_iter().map(|it| it.edits).collect() };
        self.on_message(session, ToServer::Upload(upload), seams, current)
    }

    fn end_trip(&mut self, origin: Origin) {
        if let Some(session) = self.courier(origin).session.take() {
            self.couriers.by_session.remove(&session);
            self.forget(session);
        }
    }
}

/// The device was in good standing when it got its receipts, so no later ruling counts against these groups.
fn session_for(greeting: &Greeting, current: &Current) -> Session {
    let Greeting { identity, issuance, lost_editions, .. } = greeting;
    let link = Negotiated { agreed: current.format(), offered: current.format() };
    let mut entitlement = Entitlement::of_unbarred(identity, *issuance, link, current);
    entitlement.take_lost_editions(identity, lost_editions.clone());
    Session {
        insists: true,
        has_more_runs: true,
        ..Session::new(identity.clone(), entitlement, link, current)
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{DeviceId, WriterId};

    use super::*;

    #[test]
    fn a_resting_courier_takes_no_step_until_its_device_parks_more_or_the_roll_call_moves_on() {
        let origin = ("north".parse().unwrap(), DeviceId(1));
        let calling = Restraints { holds_late_groups: true, may_be_parking: true };
        let merging = Restraints { holds_late_groups: false, ..calling };
        let is_due = |sequence, restraints| {
            let listing = |sequence| vec![Dot { writer: WriterId([1; 10]), sequence }];
            let mut couriers = Couriers::default();
            couriers.follow(origin, listing(1), calling).step = Step::Rest(calling);
            couriers.follow(origin, listing(sequence), restraints);
            couriers.dispatch(|_| true);
            !couriers.due.is_empty()
        };
        assert_eq!([is_due(1, calling), is_due(2, calling), is_due(1, merging)], [false, true, true]);
    }
}
