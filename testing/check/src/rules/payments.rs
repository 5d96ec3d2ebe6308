//! The ledger is the cash: a line is credited once for each time that a till was told to, and no till is told twice.

use super::ending::Ending;
use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{Act, Change, Deed, Fact, History, LaterPayment, SaleId};

pub fn judge(history: &History, ending: &Ending, sale: SaleId, findings: &mut Findings) {
    let epoch = |act: &Act| (act.device, history.devices[&act.device].runs[act.run as usize].epoch);
    for act in history.acts_on(sale) {
        let changes = act.saved().into_iter().flat_map(|saved| &saved.changes);
        for &change in changes.filter(|change| matches!(change, Change::Ended(..))) {
            let fact = Fact { sale, change };
            let told = || history.acts_on(sale).filter(|other| other.made(change));
            let citations = || history.authors(fact).map(|other| history.cite_act(other));

            let told_once = told().filter(|other| epoch(other) == epoch(act)).count() == 1;
            findings.require(Rule::LedgerBalances, told_once, Subject::Sale(sale), || {
                because(format!("one device paid twice for {}", history.describe(fact)), citations())
            });

            if history.sales[sale].is_in_parts {
                continue;
            }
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
    judge_amounts(history, ending, sale, findings);
}

/// A ledger does not say which places a credit was for. So where there can be several, each is held against its till's.
fn judge_amounts(history: &History, ending: &Ending, sale: SaleId, findings: &mut Findings) {
    let payments = history.later_payments.get(&sale).map_or(&[][..], Vec::as_slice);
    let (is_in_parts, name) = (history.sales[sale].is_in_parts, history.sales.name(sale));
    let exchanges =
        history.acts_on(sale).filter(|act| matches!(act.deed, Deed::Refund { .. } | Deed::Upgrade { .. }));
    let is_told = |payment: &LaterPayment, act: &Act| {
        act.saved().is_some_and(|saved| (Some(saved.group), saved.amount) == (payment.group, payment.amount))
    };
    let mut unknown = exchanges.clone().filter(|act| act.is_unknown());
    for payment in payments.iter().filter(|payment| is_in_parts || payment.is_partial) {
        let holds =
            is_in_parts && (exchanges.clone().any(|act| is_told(payment, act)) || unknown.next().is_some());
        findings.require(Rule::LedgerBalances, holds, Subject::Sale(sale), || {
            let shown = (payment.shown, format!("its ledger has a payment of {}", payment.amount));
            because(
                format!("{name} has a payment that no till was told to make"),
                history.cite_sale(sale).into_iter().chain([shown]),
            )
        });
    }
    let is_due = |act: &&Act| {
        let before_the_end = act.saved().zip(history.quiet).is_some_and(|(saved, quiet)| saved.told < quiet);
        is_in_parts && act.is_promised() && before_the_end && ending.has_audited(sale)
    };
    for act in exchanges.filter(is_due) {
        let is_booked = payments.iter().any(|payment| is_told(payment, act));
        findings.require(Rule::LedgerBalances, is_booked, Subject::Sale(sale), || {
            because(
                format!("the ledger of {name} lacks a payment that a till was told to make"),
                [history.cite_act(act)],
            )
        });
    }
}
