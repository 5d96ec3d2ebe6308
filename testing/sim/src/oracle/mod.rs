//! What really happened, and whether the store agrees.
//!
//! The oracle sees what an app sees: commits, views, receipts and answers. It knows nothing of lanes, positions
//! or marks, and works out causality for itself.

mod books;
mod declines;
mod forcing;
mod history;
mod past;
mod sales;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

pub(crate) use books::{Holders, Stock, seat_label};
use books::{require_booked, require_whole};
pub(crate) use declines::Decliner;
use declines::Declines;
pub(crate) use forcing::is_of_slice;
use history::Loss;
pub(crate) use history::{Bucket, Change, Effect, History, Reading, Seen, Style};
pub(crate) use past::{GroupId, Past};
pub(crate) use sales::{Call, PENDING_PREFIX, Sales};
use seamline_core::protocol::ToDevice;
use seamline_core::rights::Refusal;
use seamline_core::{Dot, Row, Scope, ServerId, WriterId, key};
use seamline_device::Need;
use seamline_server::QuarantinedRun;

use crate::violation::{Rule, Verdict};

/// All the rows of one scope, system rows included.
pub(crate) type Rows = BTreeMap<String, Row>;
/// Every host's rows of every scope.
pub(crate) type Copies = BTreeMap<Scope, Vec<(ServerId, Rows)>>;

#[derive(Default)]
pub(crate) struct Oracle {
    pub history: History,
    pub sales: Sales,
    pub has_lost_region: bool,
    declines: Declines,
    /// What must outlive any device: all that got a receipt, or was shown to anyone but its author.
    promised: Past,
    /// The part of that which was promised when the last backup began.
    due_in_backup: Past,
    /// The groups that got receipts since the last restore, and how many of them before the last backup began.
    received: Vec<Dot>,
    received_before_backup: usize,
    /// The receipts of the clusters that restores have replaced.
    received_before_restores: BTreeSet<Dot>,
    was_restored: bool,
    /// After a restore that has lost something, groups may show without those causes, once an operator has accepted that.
    loss: Option<Loss>,
    /// The writers of the devices that a recovery named when an operator ended it.
    given_up: BTreeSet<WriterId>,
}

/// What happened before a device's next group. It goes back in time when the device's disk does.
#[derive(Debug, Clone, Default)]
pub(crate) struct Knowledge {
    pub all: Past,
    /// The part that servers are known to have: other devices' groups, and their causes.
    pub from_servers: Past,
    /// The groups that were committed on this disk, in this run or an earlier one, without their causes.
    pub own: Past,
    /// As much of `from_servers` as an app has been shown or told. No power cut takes it back.
    pub shown: Past,
}

impl Oracle {
    pub fn on_receipt(&mut self, dot: Dot) {
        self.received.push(dot);
        if let Some(past) = self.history.past_through(dot) {
            self.promised.join(past);
        }
    }

    pub fn has_receipt(&self, dot: Dot) -> bool {
        self.history.is_in(dot, &self.promised)
    }

    pub fn had_receipt_before_a_restore(&self, dot: Dot) -> bool {
        self.received_before_restores.contains(&dot)
    }

    pub fn excuse_losses_of(&mut self, writers: &BTreeSet<WriterId>) {
        self.given_up.extend(writers);
    }

    pub fn on_backup_begun(&mut self) {
        self.due_in_backup.clone_from(&self.promised);
        self.received_before_backup = self.received.len();
        self.sales.on_backup_begun();
    }

    /// A region that is cut off hears nothing of what the others add or free.
    pub fn on_region_cut_off(&mut self) {
        self.sales.forcings.is_split = true;
    }

    /// To its seams' stock, and to the tills that start over, that is as a restore.
    pub fn on_region_lost(&mut self) {
        self.has_lost_region = true;
        self.was_restored = true;
        self.sales.on_restored();
    }

    /// An operator has accepted that what these writers have made so far may be missing.
    pub fn accept_loss_of(&mut self, writers: &BTreeSet<WriterId>) {
        self.excuse_losses_of(writers);
        self.loss = Some(Loss { kept: Past::default(), before: self.history.everything() });
    }

    /// Adds what a device with these writers has just read to what it knows.
    pub fn learn(
        &mut self,
        readings: &[Reading],
        own: &BTreeSet<WriterId>,
        known: &mut Knowledge,
    ) -> Verdict {
        for reading in readings {
            self.history.learn(reading, &mut known.all, |_| true)?;
            self.history.learn(reading, &mut known.from_servers, |writer| !own.contains(&writer))?;
        }
        self.promised.join(&known.from_servers);
        Ok(())
    }

    /// Requires readings to be one state that includes `past`, and returns the groups in that state.
    pub fn check_state(
        &self,
        readings: &[Reading],
        mut past: Past,
        reader: &dyn fmt::Display,
    ) -> Verdict<Past> {
        readings.iter().try_for_each(|reading| self.history.learn(reading, &mut past, |_| true))?;
        self.check_readings(readings, &past, reader).map(|()| past)
    }

    /// Requires readings to be the merge of exactly these groups.
    pub fn check_readings(&self, readings: &[Reading], past: &Past, reader: &dyn fmt::Display) -> Verdict {
        if let Some(loss) = self.loss.as_ref().filter(|_| !self.given_up.is_empty()) {
            let is_excused = |writer| self.given_up.contains(&writer);
            return self.history.check_tracers(readings, past, (loss, &is_excused), reader);
        }
        readings.iter().try_for_each(|reading| self.history.check(reading, past, reader))
    }

    /// Judges a refusal that says that its need is sold.
    pub fn check_sold_out(&self, need: &Need, call: &Call) -> Verdict {
        self.sales.check_gone(need, call)
    }

    /// Judges the reason for which a pending sale was declined. A restore declines all that were pending.
    pub fn check_decline(&mut self, key: &str, need: &Need, reason: Refusal, decliner: &Decliner) -> Verdict {
        if reason == Refusal::Abandoned && (self.was_restored || self.sales.is_abandoned(key)) {
            return Ok(());
        }
        if matches!(reason, Refusal::SoldOut | Refusal::SeatTaken) {
            self.sales.check_declined_as_gone(key, need)?;
        }
        self.declines.note(key, need, reason, decliner)
    }

    /// Notes a message that a device is about to take.
    pub fn on_message(&mut self, message: &ToDevice) {
        self.declines.on_message(message);
    }

    /// Judges a cluster at rest, given every host's copy of every scope. Returns the groups that it has.
    pub fn audit(&self, copies: Copies, saved: &[Dot], holders: &Holders) -> Verdict<Past> {
        let scopes = agreed_scopes(copies)?;
        let kept = self.check_kept(&scopes, saved)?;
        let is_kept = |dot| self.history.is_in(dot, &kept);
        self.sales.audit(&scopes, &is_kept)?;
        self.declines.audit(&self.sales.stock, &scopes)?;
        for stock in self.sales.stock.iter().filter(|_| !self.was_restored) {
            let frozen = stock.account(&scopes)?.frozen;
            Rule::NoLeak.require(frozen.is_empty(), || {
                format!("{frozen:?} of {} are frozen with no restore", stock.item)
            })?;
        }
        books::audit(&scopes, &self.sales, &is_kept, holders)?;
        Ok(kept)
    }

    /// Judges what a restored cluster has at rest. If the restore lost nothing, that is as much as any other has.
    pub fn audit_restored(&self, scopes: &BTreeMap<Scope, Rows>, saved: &[Dot]) -> Verdict {
        require_booked(scopes, &self.sales)?;
        if self.loss.is_some() {
            self.check_scopes(scopes)?;
            return require_whole(scopes, &self.sales, None);
        }
        let kept = self.check_kept(scopes, saved)?;
        let is_kept = |dot| self.history.is_in(dot, &kept);
        self.sales.audit(scopes, &is_kept)?;
        require_whole(scopes, &self.sales, Some(&is_kept))
    }

    fn check_kept(&self, scopes: &BTreeMap<Scope, Rows>, saved: &[Dot]) -> Verdict<Past> {
        let kept = self.check_scopes(scopes)?;
        if let Some(dot) = self.history.missing(&self.promised, &kept).next() {
            return Err(Rule::Durability.broken(format!("{dot} got a receipt or was shown, and is gone")));
        }
        if let Some(dot) = saved.iter().find(|&&dot| !self.history.is_in(dot, &kept)) {
            return Err(
                Rule::Durability.broken(format!("{dot} was saved on a device that survives, and is gone"))
            );
        }
        Ok(kept)
    }

    /// Judges a cluster that has just been restored, before any device has reached it.
    pub fn on_restored(
        &mut self,
        mut copies: Copies,
        quarantine: &[QuarantinedRun],
        is_lossless: bool,
    ) -> Verdict {
        // The seams are already at work on their own rows.
        for (_, rows) in copies.values_mut().flatten() {
            rows.retain(|key, _| !key.starts_with(key::SYSTEM));
        }
        let scopes = agreed_scopes(copies)?;
        let (kept, history) = (self.check_scopes(&scopes)?, &self.history);
        // An earlier restore has lost some of what was promised, but nothing that has had a receipt since.
        let was_lost = |dot| {
            self.loss
                .as_ref()
                .is_some_and(|loss| history.is_in(dot, &loss.before) && !history.is_in(dot, &loss.kept))
        };
        let is_in_quarantine = |dot: Dot| {
            quarantine
                .iter()
                .any(|run| run.writer == dot.writer && (run.first..=run.last).contains(&dot.sequence))
        };
        self.received_before_restores.extend(&self.received);
        let received = self.received.drain(..).take(std::mem::take(&mut self.received_before_backup));
        let lacking = history
            .missing(&self.due_in_backup, &kept)
            .filter(|&dot| !was_lost(dot))
            .chain(received.filter(|&dot| !history.has_arrived(dot, &scopes)))
            .find(|&dot| !is_in_quarantine(dot));
        if let Some(dot) = lacking {
            return Err(
                Rule::Durability.broken(format!("{dot} had a receipt before the backup, which lacks it"))
            );
        }
        self.was_restored = true;
        self.sales.on_restored();
        if !is_lossless {
            let kept = self.loss.take().map_or(kept, |earlier| earlier.kept);
            self.loss = Some(Loss { kept, before: self.history.everything() });
        }
        Ok(())
    }

    fn check_scopes(&self, scopes: &BTreeMap<Scope, Rows>) -> Verdict<Past> {
        let read = |bucket: Bucket| {
            let rows = with_prefix(&scopes[&bucket.scope], &bucket.prefix());
            Reading {
                bucket,
                rows: rows.map(|(key, row)| (key.clone(), row.clone())).collect(),
                stopped_at: None,
            }
        };
        let readings: Vec<_> = scopes.keys().flat_map(|&scope| Bucket::all_in(scope)).map(read).collect();
        self.check_state(&readings, Past::default(), &"every server")
    }
}

/// Requires the hosts of each scope to have the same rows.
pub(crate) fn agreed_scopes(copies: Copies) -> Verdict<BTreeMap<Scope, Rows>> {
    copies.into_iter().map(|(scope, copies)| Ok((scope, agreed_rows(scope, copies)?))).collect()
}

fn agreed_rows(scope: Scope, mut copies: Vec<(ServerId, Rows)>) -> Verdict<Rows> {
    let (host, rows) = copies.pop().expect("every scope has a host");
    for (other_host, other) in &copies {
        if let Some(key) = rows.keys().chain(other.keys()).find(|&key| rows.get(key) != other.get(key)) {
            let (ours, theirs) = (rows.get(key).map(Row::dots), other.get(key).map(Row::dots));
            let evidence =
                format!("servers {other_host} and {host} differ on {scope}:{key:?}: {theirs:?} and {ours:?}");
            return Err(Rule::Convergence.broken(evidence));
        }
    }
    Ok(rows)
}

pub(crate) fn with_prefix<'a>(
    rows: &'a Rows,
    prefix: &str,
) -> impl Iterator<Item = (&'a String, &'a Row)> + use<'a> {
    rows.range(prefix.to_owned()..format!("{prefix}{}", char::MAX))
}
