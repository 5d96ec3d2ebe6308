//! What each request is about, which decides the earlier ones that it waits for.

use seamline_device::Need;
use seamline_tickets::{Subject, sale_of_code};

use super::Dialogue;
use crate::request::{Confirm, Edit, Op, Refund, Scan, Sell, Units};

impl Dialogue {
    pub(super) fn subject_of(&self, op: &Op) -> Subject {
        let subject = self.subject_apart_from_queries(op);
        match op {
            Op::Sell(_) | Op::Reserve(_) | Op::Confirm(_) | Op::Upgrade(_) | Op::Spend(_) | Op::Scan(_) => {
                subject.urgent()
            }
            Op::Commit(_) | Op::Refund(_) | Op::Void(_) | Op::Correct(_) | Op::Transfer(_) | Op::Erase(_) => {
                subject.following_queries()
            }
            _ => subject,
        }
    }

    fn subject_apart_from_queries(&self, op: &Op) -> Subject {
        match op {
            Op::Sell(Sell { edits, .. })
            | Op::Confirm(Confirm { edits, .. })
            | Op::Refund(Refund { edits, .. })
                if !edits.is_empty() =>
            {
                Subject::EVERYTHING
            }
            Op::Sell(sell) => {
                Subject::selling(&sell.sale).taking(self.needs(sell.lines.iter().map(|line| &line.units)))
            }
            Op::Reserve(sell) => {
                Subject::sale(&sell.sale).taking(self.needs(sell.lines.iter().map(|line| &line.units)))
            }
            Op::Confirm(confirm) => Subject::selling(&confirm.sale),
            Op::Void(void) => Subject::voiding(&void.sale),
            Op::Upgrade(upgrade) => Subject::sale(&upgrade.sale).taking(self.needs([&upgrade.to.units])),
            Op::Cancel(cancel) => Subject::sale(&cancel.sale),
            Op::Correct(correct) => Subject::sale(&correct.sale),
            Op::Refund(refund) => Subject::sale(&refund.sale),
            Op::Transfer(transfer) => Subject::sale(&transfer.sale),
            Op::Erase(erase) => Subject::sale(&erase.sale),
            Op::Note { sale, .. }
            | Op::Order { sale, .. }
            | Op::Codes { sale, .. }
            | Op::Ticket { sale, .. }
            | Op::Scan(Scan { sale: Some(sale), .. }) => Subject::sale(sale),
            // With no call before it, a scan acts at once, and its signature need not be checked twice.
            Op::Scan(Scan { code: Some(code), .. }) if !self.order.is_idle() => {
                match sale_of_code(&self.commands.device, code) {
                    Some(sale) => Subject::sale(&sale),
                    None => Subject::APP_ROWS,
                }
            }
            Op::Takings { site: None, .. } => Subject::TAKINGS,
            Op::Takings { .. }
            | Op::FindOrders(_)
            | Op::Reservations {}
            | Op::Audit(_)
            | Op::GateList { .. } => Subject::ALL_SALES,

            Op::Commit(commit) => Subject::rows(commit.edits.iter().flat_map(Edit::keys)),
            Op::Spend(spend) => {
                Subject::rows(spend.edits.iter().flat_map(Edit::keys)).taking(self.needs(&spend.needs))
            }
            Op::Read(read) => {
                let keys = read.keys.iter().map(|it| &it.key);
                Subject::rows(keys.chain(read.prefixes.iter().map(|it| &it.prefix)))
            }
            Op::Watch(watch) => Subject::rows([&watch.prefix]),
            Op::Hold(hold) => Subject::APP_ROWS.taking(self.needs([&hold.units])),
            Op::Shortages {} | Op::Prepare { .. } => Subject::APP_ROWS,

            Op::Sql(_) | Op::WatchSql(_) | Op::Orders(_) => Subject::QUERY,
            Op::Status {}
            | Op::Sync { .. }
            | Op::Fetch(_)
            | Op::CancelSql { .. }
            | Op::Items(_)
            | Op::SeatMap(_)
            | Op::Stock { .. }
            | Op::HeldBy { .. } => Subject::ALL_BEFORE,
            _ => Subject::EVERYTHING,
        }
    }

    /// Units that make no sense fail their request, which then takes none.
    pub fn needs<'a>(&self, units: impl IntoIterator<Item = &'a Units>) -> impl Iterator<Item = Need> {
        let home = self.commands.device.home();
        units.into_iter().filter_map(move |units| units.clone().need(home).ok())
    }
}
