//! Cuts on their way to the view. A cut is shown only once a power cut cannot take it back.
//!
//! As a sync begins, the cuts that have come are written as they are, in one record. When that sync ends they are applied,
//! which needs no further sync: an open applies the record again. That is harmless if some of its cuts had been applied,
//! since a cut has whole rows. The record goes with its last cut, and with any other change to what its cuts build on.
//!
//! A message that a server puts after a cut waits behind it. All that waits is dropped with its session, as if the network
//! had lost it. An open may still apply such a cut, which is then merely late.

use std::collections::VecDeque;

use seamline_core::protocol::{Cut, ToDevice};
use seamline_core::{Moment, fail_point};

use super::Replica;
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::{ConnectionId, Error};

/// One session's messages, from its first cut that is not shown yet. The server's window bounds the cuts.
#[derive(Default)]
pub(super) struct Arrivals {
    connection: Option<ConnectionId>,
    waiting: VecDeque<ToDevice>,
    /// How many of the cuts the sync that is under way will make durable.
    written_cuts: usize,
    /// Whether its first cut [could not be shown](super::repeating). All that builds on that cut is then dropped too.
    is_passed_over: bool,
}

impl<S: Storage> Replica<S> {
    /// Routes a message of the current session, now or in its turn.
    pub(super) fn arrive(&mut self, now: Moment, message: ToDevice) -> Result<(), Error> {
        if let ToDevice::Cut(cut) = &message
            && self.arrivals().waiting.is_empty()
            && !self.arrivals.is_passed_over
            && self.lacks_too_much(&cut.marks)?
        {
            self.arrivals.is_passed_over = true;
            self.uplink.skip_through(self.outbox.reached_by(&cut.marks));
        }
        if self.passes_over_cuts() && follows_cuts(&message) && !matches!(message, ToDevice::AllHeard) {
            return self.pass_over(now, message);
        }
        let waiting = &mut self.arrivals().waiting;
        let must_wait =
            matches!(message, ToDevice::Cut(_)) || (!waiting.is_empty() && follows_cuts(&message));
        if must_wait && !fail_point!("cut-shown-before-saved") {
            waiting.push_back(message);
            return Ok(());
        }
        self.route(now, message)
    }

    /// Writes the cuts that wait, as far as the next stage. A sync must begin straight afterwards.
    pub(super) fn write_arrivals(&mut self) -> Result<(), Error> {
        let messages = self.arrivals().waiting.iter().take_while(|it| !matches!(it, ToDevice::Stage(_)));
        let cuts: Vec<_> =
            messages.filter_map(|it| if let ToDevice::Cut(cut) = it { Some(cut) } else { None }).collect();
        if cuts.is_empty() {
            return Ok(());
        }
        let (mut batch, count) = (WriteBatch::default(), cuts.len());
        batch.put(Table::Arrived.key(), &cuts);
        self.io.save(&batch)?;
        self.arrivals.written_cuts = count;
        Ok(())
    }

    /// Shows the cuts that a sync has made durable, and routes what waited for them.
    pub(super) fn release_arrivals(&mut self, now: Moment) -> Result<(), Error> {
        loop {
            let Arrivals { waiting, written_cuts, .. } = self.arrivals();
            if *written_cuts == 0 && matches!(waiting.front(), Some(ToDevice::Cut(_))) {
                return Ok(());
            }
            match waiting.pop_front() {
                Some(ToDevice::Cut(cut)) => {
                    *written_cuts -= 1;
                    let is_last = *written_cuts == 0;
                    self.take_cut(now, &cut, is_last)?;
                }
                Some(message) => self.route(now, message)?,
                None => return Ok(()),
            }
        }
    }

    /// Applies the cuts that the last run had written, and may have shown.
    pub(super) fn replay_arrivals(&mut self, now: Moment) -> Result<(), Error> {
        let cuts: Vec<Cut> = storage::load(self.io.storage(), &Table::Arrived.key())?.unwrap_or_default();
        (1..).zip(&cuts).try_for_each(|(count, cut)| self.take_cut(now, cut, count == cuts.len()))
    }

    pub(super) fn passes_over_cuts(&mut self) -> bool {
        self.arrivals().is_passed_over
    }

    /// Those of the current session.
    fn arrivals(&mut self) -> &mut Arrivals {
        let connection = self.uplink.connection();
        if self.arrivals.connection != connection {
            self.arrivals = Arrivals { connection, ..Arrivals::default() };
        }
        &mut self.arrivals
    }
}

/// Whether a message means what it says only after the cuts that came before it. The rest must not wait for the disk: they keep
/// the session alive, or are its last words.
fn follows_cuts(message: &ToDevice) -> bool {
    match message {
        ToDevice::Stage(_)
        | ToDevice::Cut(_)
        | ToDevice::Read(..)
        | ToDevice::Stock(..)
        | ToDevice::Refused(_)
        | ToDevice::Skipped(_)
        | ToDevice::OfferAgain(_)
        | ToDevice::Trims(_)
        | ToDevice::AllHeard => true,
        ToDevice::Waiting
        | ToDevice::Welcome
        | ToDevice::Heartbeat
        | ToDevice::AllSlow(_)
        | ToDevice::Pong
        | ToDevice::Directory(_)
        | ToDevice::Seals(_)
        | ToDevice::SealedRights(_)
        | ToDevice::Credit(_)
        | ToDevice::Receipt(_)
        | ToDevice::Marks(_)
        | ToDevice::Lead(_)
        | ToDevice::Certificate(_)
        | ToDevice::Topology(_)
        | ToDevice::StartOver(_)
        | ToDevice::GoBack
        | ToDevice::BackedUp(_)
        | ToDevice::Barred(_)
        | ToDevice::Goodbye(_) => false,
    }
}
