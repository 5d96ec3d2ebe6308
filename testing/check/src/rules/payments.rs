//! The ledger is the cash: a line is credited once for each time that a till was told to, and no till is told twice.

use super::ending::Ending;
use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{Act, Change, Fact, History, SaleId};

pub fn judge(history: &History, ending: &Ending, sale: SaleId, findings: &mut Findings) {
    let epoch = |act: &Act| (act.device, history.devices[&act.device].runs[act.run as usize].epoch);
    for act in history.acts_on(sale) {
        let changes = act.saved().into_iter().flat_map(|saved| &saved.changes);
        for &change in changes.filter(|change| matches!(change, Change::Ended(_))) {
            let fact = Fact { sale, change };
            let told = || history.acts_on(sale).filter(|other| other.made(change));
            let citations = || history.authors(fact).map(|other| history.cite_act(other));

            let told_once = told().filter(|other| epoch(other) == epoch(act)).count() == 1;
            findings.require(Rule::LedgerBalances, told_once, Subject::Sale(sale), || {
                because(format!("one device paid twice for {}", history.describe(fact)), citations())
            });

            let credits = history.repeated_credits.get(&fact).copied().unwrap_or(1);
            let promised = told().filter(|other| other.is_promised()).count();
            let owed = if history.lists_payments { promised } else { promised.min(1) };
            let holds = credits <= history.authors(fact).count() && (credits >= owed || !ending.has(fact));
            findings.require(Rule::LedgerBalances, holds, Subject::Sale(sale), || {
                because(
                    format!("the ledger has {credits} payments for {}", history.describe(fact)),
                    citations(),
                )
            });
        }
    }
}
