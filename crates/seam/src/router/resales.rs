//! The claims that wait to hear "sold out" of an item whose refunds are being sold again without a pause.
//!
//! The availability cache calls such an item "none now" for as long as the refunds last, and its tills go on turning
//! customers away instead of offering something else. So a router that refuses a crowd asks the leader, now and then, to
//! say when the item has [sold through](seamline_escrow::Unsold). Nobody waits for that answer. If it comes, and the cache
//! still does not say "sold out", the item is *being resold*. Its customers then each wait for such an answer to a question
//! that was sent after they came, as they would for a [check](super::unchecked).

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Moment;

use super::unchecked::CHECK_INTERVAL;
use crate::message::{RequestNumber, SELL_THROUGH_TIME};

#[derive(Default)]
pub(super) struct Resales {
    items: BTreeMap<String, Resale>,
}

#[derive(Default)]
struct Resale {
    /// Claims and questions are numbered in one series, so an answer serves the claims with lower numbers.
    claims: BTreeSet<RequestNumber>,
    resold_until: Moment,
    /// When the last question was sent, or the next is to be.
    question_at: Moment,
    has_question: bool,
}

impl Resales {
    /// Notes that a crowd finds none of an item now.
    pub fn note_crowd(&mut self, now: Moment, item: &str) {
        if !self.items.contains_key(item) {
            let resale = Resale { question_at: now, has_question: true, ..Resale::default() };
            self.items.insert(item.to_owned(), resale);
        }
    }

    pub fn is_resold(&self, now: Moment, item: &str) -> bool {
        self.items.get(item).is_some_and(|resale| now < resale.resold_until)
    }

    pub fn add(&mut self, item: &str, number: RequestNumber) {
        let Some(resale) = self.items.get_mut(item) else { return };
        resale.claims.insert(number);
        if !std::mem::replace(&mut resale.has_question, true) {
            resale.question_at = resale.question_at + CHECK_INTERVAL;
        }
    }

    pub fn remove(&mut self, item: &str, number: RequestNumber) {
        if let Some(resale) = self.items.get_mut(item) {
            resale.claims.remove(&number);
        }
    }

    pub fn due_at(&self) -> Option<Moment> {
        self.items.values().filter(|resale| resale.has_question).map(|resale| resale.question_at).min()
    }

    /// The items to ask about now.
    pub fn take_questions(&mut self, now: Moment) -> Vec<String> {
        let mut due = Vec::new();
        self.items.retain(|item, resale| {
            if resale.has_question && resale.question_at <= now {
                resale.has_question = false;
                resale.question_at = now;
                due.push(item.clone());
            }
            !resale.claims.is_empty() || now < resale.resold_until.max(resale.question_at + SELL_THROUGH_TIME)
        });
        due
    }

    /// Notes how a question has ended, and returns the claims that waited for it.
    pub fn end_question(
        &mut self,
        now: Moment,
        (item, question): (&str, RequestNumber),
        is_resold: bool,
    ) -> Vec<RequestNumber> {
        let Some(resale) = self.items.get_mut(item) else { return Vec::new() };
        resale.resold_until = if is_resold { now + SELL_THROUGH_TIME } else { now };
        resale.claims.range(..question).copied().collect()
    }
}
