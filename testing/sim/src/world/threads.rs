//! The threads of one server. Each part has its own queue, and the dice say which runs first and which falls behind.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_server::{Action, Counters, Event, Part, STARVATION_INTERVAL, Server};
use seamline_store::disk::Result;

use crate::dice::Dice;
use crate::machine::Machine;

/// What a fast machine takes to hear of something.
const EVENT_TIME: Duration = Duration::from_micros(3);
const PARTS: [Part; 3] = [Part::Log, Part::Store, Part::Bulk];
/// One turn in so many is followed by a stall of up to so long: a preemption, a long step, a read from a bad disk.
const STALLS: [(u64, Duration); 3] =
    [(20, Duration::from_millis(3)), (500, Duration::from_millis(80)), (20_000, Duration::from_millis(2500))];

#[derive(Default)]
pub(crate) struct Threads {
    threads: BTreeMap<Part, Thread>,
    /// When the store is next told how starved it is.
    measure_at: Duration,
}

#[derive(Default)]
struct Thread {
    inbox: Vec<Event>,
    busy_until: Duration,
}

impl Threads {
    pub fn post(&mut self, event: Event) {
        self.threads.entry(event.part()).or_default().inbox.push(event);
    }

    pub fn end_stalls(&mut self) {
        self.threads.values_mut().for_each(|thread| thread.busy_until = Duration::ZERO);
    }

    /// Keeps one part from running, while the others go on.
    pub fn hold_up(&mut self, part: Part, until: Duration) {
        let thread = self.threads.entry(part).or_default();
        thread.busy_until = thread.busy_until.max(until);
    }

    /// Gives a turn to each part that wants one and is free. Returns their actions, and when one next will be.
    pub fn run(
        &mut self,
        server: &mut Server,
        machine: &Machine,
        now: Duration,
        may_stall: bool,
        dice: &mut Dice,
    ) -> Result<(Vec<Action>, Duration)> {
        let (mut parts, mut actions, clock_now) = (PARTS, Vec::new(), machine.clock.read(now));
        parts.rotate_left(dice.within(0..PARTS.len()));
        for part in parts {
            if self.turn_at(part, server, machine, now).is_none_or(|at| at > now) {
                continue;
            }
            if part == Part::Store && self.measure_at <= now {
                self.measure_at = now + STARVATION_INTERVAL;
                server.note_starvation(if now < machine.crowded_until { 100 } else { 0 }, clock_now);
            }
            let events = std::mem::take(&mut self.threads.entry(part).or_default().inbox);
            let (hearing, work_before) = (EVENT_TIME * events.len() as u32, work_time(&server.counters()));
            for event in events {
                match &event {
                    Event::Peer(..) | Event::Arriving(..) | Event::Synced(_) => tracing::trace!(?event),
                    _ => tracing::debug!(?event),
                }
                server.handle(event, clock_now)?;
            }
            actions.extend(server.turn(part, clock_now)?);
            let work = hearing + work_time(&server.counters()) - work_before;
            self.hold_up(part, now + work * machine.slowness);
            if part == Part::Store {
                server.note_store_turn(work * machine.slowness);
            }
            for (odds, longest) in STALLS.into_iter().filter(|_| may_stall) {
                if dice.within(0..odds) == 0 {
                    self.hold_up(part, now + dice.up_to(longest));
                }
            }
        }
        let turns_at = PARTS.map(|part| self.turn_at(part, server, machine, now));
        Ok((actions, turns_at.into_iter().flatten().min().unwrap_or(now)))
    }

    fn turn_at(&mut self, part: Part, server: &Server, machine: &Machine, now: Duration) -> Option<Duration> {
        let (thread, wake_at) = (self.threads.entry(part).or_default(), server.wake_at(part)?);
        let is_due = !thread.inbox.is_empty() || wake_at <= machine.clock.read(now);
        Some(thread.busy_until.max(if is_due { now } else { machine.clock.reaches(wake_at, now) }))
    }
}

/// What a fast machine would have taken over all that a server has counted. These are about the real costs of a sale,
/// and owe nothing to the prices by which a server admits work.
fn work_time(counters: &Counters) -> Duration {
    let checking = 10 * counters.uploaded_groups;
    let merging = 25 * counters.applied_groups;
    let feeding = 20 * counters.cuts_sent + counters.rows_sent / 4;
    let deciding = 100 * counters.claims + 4 * counters.seam_requests;
    Duration::from_micros(checking + merging + feeding + deciding)
}
