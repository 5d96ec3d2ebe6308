//! Knowing that an item was sold out, although one of its loans is always open.
//!
//! A best-seller's refunds are resold at once, so its books may never show a moment with every unit sold. But a
//! loan to a waiting customer that closes with nothing handed back was a sale from the decision that made it. So
//! when such loans are all that is out, the seam puts them on *trial*. If they all close sold, the item was sold out
//! from the start of the trial until the next refund. That is a true answer for anyone who had asked by then.

use serde::{Deserialize, Serialize};

/// What a seam has found out about an item running out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sellout {
    /// The latest decision after which nothing was free, and every unit has turned out to be sold.
    pub as_of: Option<u64>,
    /// The attempt to say the same of a later one.
    pub trial: Option<Trial>,
}

/// The loans that were open after one decision.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    /// That decision.
    pub after: u64,
    /// The last decision before anything else came on sale, once something has.
    pub until: Option<u64>,
    /// How many of the loans are still open.
    pub open_loans: u64,
}

impl Sellout {
    /// Whether the item was sold out after this decision or a later one.
    pub fn is_since(&self, sequence: u64) -> bool {
        self.as_of.is_some_and(|as_of| as_of >= sequence)
    }

    /// Notes that an open loan, made by the decision `lent_in`, has closed or has had units returned.
    pub fn on_settled(&mut self, lent_in: u64, is_all_sold: bool) {
        match &mut self.trial {
            Some(trial) if lent_in > trial.after => {}
            Some(trial) if is_all_sold => trial.open_loans -= 1,
            _ => self.trial = None,
        }
    }

    /// Notes how a decision leaves the item. If all that may be unsold is on loans to waiting customers,
    /// `last_loans` says how many those are.
    pub fn on_decided(&mut self, sequence: u64, last_loans: Option<u64>) {
        if let Some(trial) = self.trial.as_mut().filter(|trial| last_loans != Some(trial.open_loans)) {
            trial.until.get_or_insert(sequence - 1);
        }
        if let Some(won) = self.trial.take_if(|trial| trial.open_loans == 0) {
            self.as_of = won.until;
        }
        match last_loans {
            Some(0) => *self = Self { as_of: Some(sequence), trial: None },
            Some(open_loans) if self.trial.is_none() => {
                self.trial = Some(Trial { after: sequence, until: None, open_loans });
            }
            _ => {}
        }
    }
}
