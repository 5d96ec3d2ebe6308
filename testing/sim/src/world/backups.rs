//! An operator who backs the cluster up while faults go on, and later founds a new incarnation from that.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use seamline_core::receipts::Whose;
use seamline_core::{Scope, ServerId, Topology};
use seamline_server::{
    Backup, BackupError, Course, Event, FOUNDING_VERSION, Label, Piece, SessionId, keep_own_scopes,
};
use seamline_store::disk::Store;

use super::servers::Volumes;
use super::{Happening, Node, World};
use crate::machine::{Map, OpenMap};
use crate::violation::{Rule, Verdict};

/// After so many rounds, the operator stops waiting for a snapshot.
const SNAPSHOT_ROUNDS_MAX: u32 = 50;
/// Any time would do. This is in 2027.
const RESTORED_AT: Duration = Duration::from_secs(1_800_000_000);

/// A backup that is under way.
pub(super) struct Attempt {
    course: Course,
    lines: BTreeMap<Scope, (ServerId, SessionId)>,
    pieces: Vec<Piece>,
    /// The name of its census, once that has begun, and whether it has ended.
    census: Option<u64>,
    has_verdict: bool,
    rounds: u32,
}

impl World {
    /// Tries to take a backup, from any hosts, until one is whole.
    pub fn begin_backup(&mut self) {
        let topology = self.plan.topology.clone();
        let line = |(&scope, number)| {
            let host = self.backup_host.or_else(|| self.dice.pick(&topology.hosts(scope)));
            let host = host.expect("every scope has a host");
            // No wire ever has such a number.
            (scope, (host, SessionId(u64::MAX - number)))
        };
        let lines = topology.scopes.keys().zip(1..).map(line).collect();
        let attempt = Attempt {
            course: Course::new(topology),
            lines,
            pieces: Vec::new(),
            census: None,
            has_verdict: false,
            rounds: 0,
        };
        self.agenda.schedule(self.now + self.dice.millis(1..=2000), Happening::Backup(Box::new(attempt)));
    }

    pub(super) fn continue_backup(&mut self, mut attempt: Box<Attempt>) {
        if !attempt.has_verdict {
            return self.take_census(attempt);
        }
        let requests = attempt.course.requests();
        let is_over = requests.is_empty();
        let is_answered = requests.into_iter().all(|(scope, request)| {
            let (id, session) = attempt.lines[&scope];
            self.wake(Node::Server(id), self.now);
            let now = self.hosts[&id].machine.clock.read(self.now);
            let answer = self.host(id).server.as_mut().and_then(|it| it.back_up(session, request, now).ok());
            let piece = answer.and_then(|answer| attempt.course.on_answer(scope, answer).ok());
            piece.map(|piece| attempt.pieces.extend(piece)).is_some()
        });
        attempt.rounds += 1;
        let label = attempt.course.label();
        if !is_over && is_answered && (label.is_some() || attempt.rounds < SNAPSHOT_ROUNDS_MAX) {
            let pause = if label.is_some() { self.dice.millis(1..=10) } else { self.dice.millis(1..=300) };
            return self.agenda.schedule(self.now + pause, Happening::Backup(attempt));
        }
        let Attempt { course, lines, mut pieces, .. } = *attempt;
        lines.into_values().for_each(|(id, session)| self.tell_server(id, Event::Disconnected(session)));
        if let Some(label) = label.filter(|_| is_over) {
            tracing::warn!(cut = %label.cut, "backed up");
            pieces.extend(course.finish());
            self.backup = Some((label, pieces));
        } else {
            self.coverage.note("backup: interrupted");
            self.begin_backup();
        }
    }

    /// Asks the server that will give the backup its cut, as the command does.
    fn take_census(&mut self, mut attempt: Box<Attempt>) {
        let name = *attempt.census.get_or_insert_with(|| {
            self.oracle.on_backup_begun();
            u64::MAX - self.now.as_micros() as u64
        });
        let (asked, _) = attempt.lines[&self.plan.topology.root];
        match self.ask_census(asked, name, Whose::Anyone) {
            Some(Ok(cut)) => {
                attempt.course.include(cut);
                attempt.has_verdict = true;
            }
            Some(Err(_)) if self.accepts_shortfall => attempt.has_verdict = true,
            None if self.hosts[&asked].server.is_some() => {}
            _ => {
                self.coverage.note("backup: might have lacked edits");
                return self.begin_backup();
            }
        }
        self.agenda.schedule(self.now + self.dice.millis(1..=20), Happening::Backup(attempt));
    }

    /// Gives every server, all of which must be down, a new disk that is made from a backup, and starts them.
    pub fn restore_cluster(&mut self, backup: (Label, Vec<Piece>)) -> Verdict {
        self.restore_cluster_from(vec![backup])
    }

    /// The same, from backups that complete each other.
    pub fn restore_cluster_from(&mut self, backups: Vec<(Label, Vec<Piece>)>) -> Verdict {
        let (labels, pieces): (Vec<_>, Vec<_>) = backups.into_iter().unzip();
        let incarnation = labels[0].topology.incarnation.next(RESTORED_AT);
        let topology = Topology { incarnation, version: FOUNDING_VERSION, ..self.plan.topology.clone() };
        let open = |map: &Rc<RefCell<Map>>| Box::new(OpenMap(map.clone())) as Box<dyn Store>;
        let scratch = Rc::default();
        let mut restore = || {
            let pieces = |place: usize| Ok(pieces[place].iter().cloned().map(Ok));
            let mut backup = Backup::assemble(&labels, pieces, super::FINGERPRINT_KEY, open(&scratch))?;
            backup.records = self.records();
            backup.refound(&topology, &|_, _, _| {})?;
            for &server in topology.servers.keys() {
                let volumes = Volumes { state: Rc::new((*scratch).clone()), ..Volumes::default() };
                keep_own_scopes(server, &topology, open(&volumes.state))?;
                volumes.state.borrow_mut().sync();
                self.host(server).refound(topology.clone(), volumes);
            }
            Ok::<_, BackupError>(())
        };
        restore().map_err(|error| Rule::Soundness.broken(format!("a backup cannot be restored: {error}")))?;
        self.coverage.note("backup: restored");
        self.agenda.schedule(self.now, Happening::Recovery);
        self.is_restored = true;
        (self.plan.topology, self.casualty) = (topology, None);
        self.mend_servers();
        Ok(())
    }
}
