//! Why pending sales were declined. A decline is final, so each reason must be true.
//!
//! The oracle cannot see the books at the moment of a decline. But a unit that an item began with, that no device was
//! ever lent, and that is free at rest, was free at some seam all along. If such units meet the need, no shortage was true.

use std::collections::BTreeMap;

use seamline_core::protocol::{KeyedRow, ToDevice};
use seamline_core::rights::{RIGHT_PREFIX, Refusal, Right, Want};
use seamline_core::{Scope, Units};
use seamline_device::Need;

use super::Rows;
use super::books::{SEATS_PER_ROW, Stock, seat_label};
use crate::violation::{Rule, Verdict};

#[derive(Default)]
pub(crate) struct Declines {
    /// For each item, every unit of every right that was sent to a device.
    lent: BTreeMap<String, Units>,
    /// The needs that were declined for lack of units, each with its sale's key.
    shortages: Vec<(String, Need, Refusal)>,
}

/// What is known of a device that has declined a sale.
pub(crate) struct Decliner {
    pub was_restored: bool,
    /// Whether its role is one that an operator has defined, which may limit what it sells.
    pub has_own_role: bool,
    pub has_failed_to_settle: bool,
}

impl Declines {
    pub fn on_message(&mut self, message: &ToDevice) {
        let rows: Vec<&KeyedRow> = match message {
            ToDevice::Cut(cut) => cut.shapes.iter().flat_map(|(_, rows)| rows).collect(),
            ToDevice::Stage(stage) => stage.rows.iter().collect(),
            _ => return,
        };
        let rights = rows.into_iter().filter(|keyed| keyed.0.starts_with(RIGHT_PREFIX));
        for (right, _) in rights.filter_map(|keyed| Right::from_row(&keyed.1)) {
            let lent = self.lent.entry(right.grant.item).or_default();
            *lent = &*lent | &right.units;
        }
    }

    /// Judges what can be judged at once, and keeps the rest for [`Self::audit`].
    pub fn note(&mut self, key: &str, need: &Need, reason: Refusal, decliner: &Decliner) -> Verdict {
        let may_be_true = match reason {
            Refusal::SoldOut | Refusal::SeatTaken | Refusal::NoneNow => {
                self.shortages.push((key.to_owned(), need.clone(), reason));
                true
            }
            Refusal::NotAllowed | Refusal::HoldsTooMany => decliner.has_own_role,
            Refusal::Abandoned => decliner.was_restored,
            Refusal::Unwritable => decliner.has_failed_to_settle,
            // Only items and seats that exist are asked for, and the other two are no answers.
            Refusal::UnknownItem
            | Refusal::UnknownSeat
            | Refusal::Closed
            | Refusal::Offline
            | Refusal::Unavailable => false,
        };
        Rule::TrueDecline.require(may_be_true, || format!("{key} was declined as {reason:?} for {need:?}"))
    }

    pub(super) fn audit(&self, stock: &[Stock], scopes: &BTreeMap<Scope, Rows>) -> Verdict {
        for stock in stock.iter().filter(|stock| self.shortages.iter().any(|it| it.1.item == stock.item)) {
            let free = stock.account(scopes)?.free.values().fold(Units::default(), |all, free| &all | free);
            let lent = self.lent.get(&stock.item).cloned().unwrap_or_default();
            let never_lent = &(&free & &(0..stock.created).into()) - &lent;
            for (key, need, reason) in self.shortages.iter().filter(|it| it.1.item == stock.item) {
                Rule::TrueDecline.require(!is_met(&need.want, &never_lent), || {
                    format!(
                        "{key} was declined as {reason:?} for {need:?}, but {never_lent:?} were always free"
                    )
                })?;
            }
        }
        Ok(())
    }
}

fn is_met(want: &Want, units: &Units) -> bool {
    match want {
        Want::Count(count) => units.len() >= *count,
        Want::Seats(labels) => labels.iter().all(|label| units.iter().any(|unit| seat_label(unit) == *label)),
        Want::Parties(_) => unreachable!("no app asks for that"),
        Want::Together(count) => units.iter().any(|first| {
            first % SEATS_PER_ROW + count <= SEATS_PER_ROW
                && Units::from(first..first + count).is_subset(units)
        }),
    }
}
