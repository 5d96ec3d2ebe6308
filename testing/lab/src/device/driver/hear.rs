//! What the lab makes of each line that a device prints.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use serde_json::value::RawValue;

use super::{Driver, Purpose};
use crate::device::output::{Code, Failure, Outcome, Output, Rights, items_in, unit_of_each};
use crate::device::queue::Ticket;
use crate::host::Count;
use crate::timings::{Answer, Holdings, Reason};
use crate::workload::Cause;
use crate::world::{ActionId, Job, Kind};

/// How much of a line to quote in an error.
const QUOTED_BYTES_MAX: usize = 400;

impl Driver {
    pub(super) fn hear(&mut self, line: Bytes) -> Result<()> {
        let now_s = self.venue.clock.now_s();
        let heard =
            serde_json::from_slice(&line).map_err(Into::into).and_then(|output: Output| match output.event {
                Some(event) => self.hear_event(event, &output, &line, now_s),
                None => self.hear_answer(output, &line, now_s),
            });
        heard.with_context(|| {
            format!("it printed {}", String::from_utf8_lossy(&line[..line.len().min(QUOTED_BYTES_MAX)]))
        })
    }

    fn hear_event(&mut self, event: &str, output: &Output, line: &Bytes, now_s: f64) -> Result<()> {
        let device = self.device();
        if device.job != Job::Loader && (device.is_watch_recorded || !["gate", "orders"].contains(&event)) {
            self.venue.recorder.got(self.index, line.clone());
        }
        match event {
            "ready" => self.start_up(),
            "connection" => {
                let run = self.run.as_mut().context("no process is running")?;
                let was_connected = std::mem::replace(&mut run.is_connected, output.server.is_some());
                self.venue
                    .progress
                    .add(Count::Connected, i64::from(run.is_connected) - i64::from(was_connected));
                self.timings.welcomes.extend(output.server.map(|server| (now_s, server)));
                self.restock(now_s);
            }
            "received" => {
                let waiting = self.receipts.receive(output.group.context("it names no group")?)?;
                waiting.for_each(|waiter| self.note_receipt(waiter, now_s));
            }
            "settled" => {
                let sale = output.sale.and_then(ActionId::in_name).context("it names no sale")?;
                self.note_outcome(sale.number, sale, &serde_json::from_slice(line)?, now_s)?;
            }
            "offer_again" => self.offer_again(&serde_json::from_slice(line)?),
            "gate" | "orders" => {
                let sold = output.sold.iter().filter_map(|name| ActionId::in_name(name));
                sold.clone().for_each(|sale| self.trader.see(sale));
                if self.are_sightings_kept {
                    let scans = output.scans.iter().filter_map(|(_, scan)| ActionId::in_name(scan));
                    self.timings.sightings.extend(sold.chain(scans).map(|id| (id, now_s as f32)));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn hear_answer(&mut self, output: Output, line: &Bytes, now_s: f64) -> Result<()> {
        let open = self.run.as_mut().zip(output.id).and_then(|(run, id)| run.open.remove(&id));
        let (purpose, is_recorded) = open.context("that answers no open request")?;
        if is_recorded {
            self.venue.recorder.got(self.index, line.clone());
        }
        // An earlier release may lack a field, and these have somebody to tell.
        let may_be_unknown = matches!(purpose, Purpose::Dialect | Purpose::Call(_));
        let answer = match (output.ok, output.error) {
            (Some(ok), None) => Ok(ok),
            (None, Some(failure)) if failure.code != "bad_request" || may_be_unknown => Err(failure),
            _ => bail!("the device and the lab disagree about JSON lines"),
        };
        match (purpose, answer) {
            (Purpose::Action { number, sale, lines }, answer) => {
                if !answer.as_ref().is_err_and(|failure| self.refund_again(number, sale, lines, failure)) {
                    self.note_answer(number, sale, answer, now_s)?;
                    self.read_back(number, sale);
                }
            }
            (Purpose::LinesToRefund { number, sale }, Ok(ok)) => self.refund_lines_of(number, sale, ok)?,
            (Purpose::LinesToRefund { number, sale }, failed) => {
                self.note_answer(number, sale, failed, now_s)?
            }
            (Purpose::Call(reply), answer) => {
                drop(reply.send(answer.map(ToOwned::to_owned).map_err(Into::into)))
            }
            (Purpose::Dialect, Err(failure)) => self.dialect.learn(&failure),
            (Purpose::StartUp | Purpose::Dialect, Ok(_)) => {}
            (Purpose::StartUp, Err(failure)) => {
                // After a restart in mid-run a server may well be out of reach. At the first start, it is not.
                if let Some(reply) = self.awaiting_idle.take() {
                    let _ = reply.send(Err(failure.into()));
                }
            }
            (Purpose::Brace(cause), Ok(ok)) => {
                self.note_holdings(cause, &serde_json::from_str(ok.get())?, now_s)
            }
            (Purpose::LookUp { number }, Ok(ok)) => self.note_found(number, ok.get())?,
            (Purpose::Brace(_) | Purpose::LookUp { .. }, Err(_)) | (Purpose::Unheeded, _) => {}
        }
        self.announce_if_idle();
        Ok(())
    }

    fn note_answer(
        &mut self,
        number: u32,
        sale: ActionId,
        answer: Result<&RawValue, Failure>,
        now_s: f64,
    ) -> Result<()> {
        let answer = match answer {
            Ok(ok) => self.note_outcome(number, sale, &serde_json::from_str(ok.get())?, now_s)?,
            Err(failure) if failure.code == "unavailable" => Answer::Refused(Reason::Unavailable),
            Err(_) => Answer::Failed,
        };
        let action = &mut self.timings.actions[number as usize];
        (action.answer, action.answered_s) = (answer, now_s);
        self.venue.progress.add(Count::of(answer), 1);
        Ok(())
    }

    /// Takes in an action's answer, or the settling of a pending sale.
    fn note_outcome(&mut self, number: u32, sale: ActionId, outcome: &Outcome, now_s: f64) -> Result<Answer> {
        let venue = Arc::clone(&self.venue);
        let catalog = &venue.world.catalog;
        let action = self.timings.actions.get_mut(number as usize).context("the device made no such sale")?;
        let answer = match (outcome.outcome, outcome.reason, outcome.group) {
            (Some("pending"), ..) => Answer::Pending,
            (Some("refused" | "declined"), Some(reason), _) => Answer::Refused(reason),
            (.., Some(_)) => Answer::Confirmed,
            _ => Answer::Failed,
        };
        if answer != Answer::Pending {
            self.undecided.remove(&number);
        }
        let kind = action.kind;
        let is_trade = matches!(kind, Kind::Sale | Kind::Upgrade | Kind::Backlog);
        if answer == Answer::Confirmed && !action.is_confirmed() {
            action.confirmed_s = now_s;
            action.has_claimed = outcome.claimed.or((action.answer == Answer::Pending).then_some(true));
            let (taken, ended) = if action.kind == Kind::Refund {
                (&[][..], &outcome.lines)
            } else {
                (&outcome.lines[..], &outcome.ended)
            };
            action.returned =
                unit_of_each(ended, catalog)?.into_iter().map(|(item, unit)| (sale, item, unit)).collect();
            let taken = unit_of_each(taken, catalog)?;
            // A till knows that a seat is gone when it has sold it itself.
            if let Some(shelf) = self.trader.shelf().filter(|_| is_trade) {
                let seats = taken.iter().filter(|&&(item, _)| catalog[item].seat.is_some());
                seats.for_each(|&(seat, _)| shelf.withdraw(seat));
            }
            if action.taken.is_empty() {
                self.note_taken(number, taken);
            }
        } else if let (Answer::Refused(reason), true) = (answer, is_trade) {
            // A pending sale that is declined names no line. With only one, there is no doubt.
            let index = outcome.index.or((action.wanted.len() == 1).then_some(0));
            if let Some(&line) = index.and_then(|index| action.wanted.get(index)) {
                self.heed_refusal(number, line, reason, now_s);
            }
        }
        for &Code { code, place } in &outcome.codes {
            venue.queues.join(self.device().site, Ticket { sale, place, code: code.into() });
        }
        if kind == Kind::Refund && answer == Answer::Confirmed {
            venue.queues.refund(venue.world.fleet[sale.device].site, sale, self.index, now_s);
        }
        if let Some(ticket) = self.timings.ticket_uses.get_mut(&number) {
            ticket.places = Some(outcome.places_affected(kind));
        }
        if is_trade {
            self.restock(now_s);
        }
        if let Some(group) = outcome.group
            && let Some(waiter) = self.receipts.expect(group, (number, answer == Answer::Confirmed))?
        {
            self.note_receipt(waiter, now_s);
        }
        Ok(answer)
    }

    fn note_receipt(&mut self, (number, is_confirmation): (u32, bool), now_s: f64) {
        let action = &mut self.timings.actions[number as usize];
        action.received_s = action.received_s.min(now_s);
        if is_confirmation {
            action.confirmation_received_s = action.confirmation_received_s.min(now_s);
            self.venue.progress.add(Count::Received, 1);
            self.venue.tally.give_back(&action.returned);
            if action.kind == Kind::Sale {
                self.venue.noticeable.add(ActionId { device: self.index, number });
            }
        }
    }

    fn note_holdings(&mut self, cause: Cause, answer: &Rights, at_s: f64) {
        let units = items_in(&answer.rights, &self.venue.world.catalog).collect();
        let holdings = Holdings { at_s, holder: answer.holder.clone(), units };
        self.strand(cause, &holdings);
        match self.timings.spells.iter_mut().find(|spell| spell.cause == cause) {
            Some(spell) => spell.holdings = Some(holdings),
            None => drop(self.braced.insert(cause, holdings)),
        }
    }
}
