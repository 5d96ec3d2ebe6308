//! A read of one order or one ticket has the edits that its device had saved by then.
//!
//! Each device's lines are in order, so those edits are already known when the read is met.

use super::{Loader, Origin};
use crate::Rule;
use crate::findings::{Subject, because};
use crate::history::{Act, Deed, Fact, Look, Name};
use crate::record::reader::Moment;
use crate::record::traffic::{Answer, Failure, Request};

/// Which of a sale's books was read.
#[derive(Clone, Copy)]
enum Book {
    Order,
    Gate { day: Name },
}

impl Loader {
    pub(super) fn read_back(
        &mut self,
        origin: Origin,
        request: &Request,
        told: Moment,
        reply: &Result<Answer, Failure>,
    ) {
        let (sale, book) = match request {
            Request::Order { sale } => (self.sale(sale), Book::Order),
            Request::Ticket { sale, day } => {
                let sale = self.sale(sale);
                let own_day = self.history.sales[sale].place.sold_at.day;
                (sale, Book::Gate { day: day.as_deref().map_or(own_day, |day| self.name(day)) })
            }
            _ => return,
        };
        let view = match reply {
            // A note on a sale that its author has not seen makes a broken order, which shows nothing.
            Ok(Answer::Tickets(tickets))
                if tickets.order.as_ref().is_some_and(|order| order.broken.is_some()) =>
            {
                return;
            }
            Ok(Answer::Tickets(tickets)) => Some(self.tickets(origin, request, told, tickets)),
            Err(Failure { code, .. }) if code == "not_found" => None,
            _ => return,
        };
        // An order that is not watched is read from a server, which need not have the device's edits yet.
        if matches!(book, Book::Order) && !self.watches_order(origin, sale) {
            return;
        }
        let history = &self.history;
        let look: Option<&Look> = view.and_then(|view| history.views[view].looks.last());
        let is_own =
            |act: &&Act| (act.device, act.run) == (origin.device, origin.run) && book.takes(&act.deed);
        for act in history.acts_on(sale).filter(is_own) {
            let earlier = act.saved().filter(|saved| saved.told < origin.moment);
            for fact in
                earlier.into_iter().flat_map(|saved| &saved.changes).map(|&change| Fact { sale, change })
            {
                let is_shown = look.is_some_and(|look| look.shows(fact));
                self.findings.require(Rule::ReadYourWrites, is_shown, Subject::Sale(sale), || {
                    let read = (told, format!("its read lacks {}", history.describe(fact)));
                    because(
                        format!("device {} does not show its own edit", origin.device.0),
                        [history.cite_act(act), read],
                    )
                });
            }
        }
    }
}

impl Book {
    fn takes(self, deed: &Deed) -> bool {
        match (self, deed) {
            (Self::Gate { day }, Deed::Scan { day: scanned, .. }) => day == *scanned,
            (Self::Order, Deed::Scan { .. }) | (Self::Gate { .. }, _) => false,
            (Self::Order, _) => true,
        }
    }
}
