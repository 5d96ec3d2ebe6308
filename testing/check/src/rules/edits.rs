//! From each edit forward: it is answered, is not refused without cause, settles once, and survives.

use foldhash::HashMap;

use super::ending::Ending;
use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{Act, Change, Deed, Fact, Fate, History, Outcome, SaleId};

pub fn judge(history: &History, ending: &Ending, sale: SaleId, findings: &mut Findings) {
    if history.sales[sale].has_two_stamps {
        findings.require(Rule::ExactlyOnce, false, Subject::Sale(sale), || {
            because(format!("{} was given two stamps", history.sales.name(sale)), history.cite_sale(sale))
        });
    }
    for act in history.acts_on(sale) {
        if !history.devices[&act.device].was_cut_short(act.run) && history.quiet.is_some() {
            findings.require(
                Rule::Answered,
                !matches!(act.outcome, Outcome::Unanswered),
                Subject::Sale(sale),
                || because("a device that stayed up never answered", [history.cite_act(act)]),
            );
        }
        judge_refusal(history, act, findings);
        judge_survival(history, ending, act, findings);
        if act.made(Change::Pending) {
            judge_pending(history, ending, act, findings);
        }
        if matches!(act.deed, Deed::Settle) {
            judge_settlement(history, act, findings);
        }
    }
}

/// Whether a refusal could be for want of sight of the sale is judged with the device's views.
fn judge_refusal(history: &History, act: &Act, findings: &mut Findings) {
    let never: &[&str] = match act.deed {
        Deed::Note { .. } => &["rejected", "unavailable", "not_held", "not_found"],
        Deed::Scan { .. } => &["rejected", "unavailable"],
        Deed::Refund { .. } => &["rejected"],
        _ => return,
    };
    findings.require(Rule::NeverRefused, !history.was_refused(act, never), Subject::Sale(act.sale), || {
        because("an edit with no stock limit was refused", [history.cite_act(act)])
    });
}

fn judge_survival(history: &History, ending: &Ending, act: &Act, findings: &mut Findings) {
    let Some(saved) = act.saved().filter(|saved| history.quiet.is_some_and(|quiet| saved.told < quiet))
    else {
        return;
    };
    let (rule, how) = match saved.fate {
        Fate::Received => (Rule::ReceivedSurvives, "got a receipt"),
        Fate::Kept => (Rule::SavedSurvives, "was saved on a device that kept its disk and is connected"),
        Fate::AtRisk => return,
    };
    for fact in
        saved.changes.iter().map(|&change| Fact { sale: act.sale, change }).filter(|&fact| ending.knows(fact))
    {
        if saved.fate == Fate::Received && saved.outlived_its_run {
            // It was put to both tests. A loss is reported once, under the stronger promise.
            findings.count(Rule::SavedSurvives);
        }
        findings.require(rule, ending.has(fact), Subject::Sale(act.sale), || {
            let citations = ending.cite(fact).into_iter().chain([history.cite_act(act)]);
            because(format!("{} {how}, but is lost", history.describe(fact)), citations)
        });
    }
}

/// Only its own device settles a sale, and that needs a seam, so both must have come through.
fn judge_pending(history: &History, ending: &Ending, act: &Act, findings: &mut Findings) {
    let device = &history.devices[&act.device];
    let kept_its_disk = device.runs[act.run as usize + 1..].iter().all(|run| !run.disk.lost_edits());
    let [declined, sold] = [Change::Declined, Change::Sold].map(|change| Fact { sale: act.sale, change });
    if kept_its_disk && !device.is_away() && history.server_faults.is_empty() && ending.knows(declined) {
        findings.require(
            Rule::PendingEndsOnce,
            ending.has(declined) || ending.has(sold),
            Subject::Sale(act.sale),
            || {
                let citations = ending.cite(sold).into_iter().chain([history.cite_act(act)]);
                because(format!("{} never settled", history.sales.name(act.sale)), citations)
            },
        );
    }
}

/// A second settlement is right only if the first died in a rollback.
fn judge_settlement(history: &History, act: &Act, findings: &mut Findings) {
    let epoch = |act: &Act| (act.device, history.devices[&act.device].runs[act.run as usize].epoch);
    let earlier = history.acts_on(act.sale).filter(|other| other.sent < act.sent);
    let mut ends = earlier.filter(|other| other.made(Change::Sold) || other.made(Change::Declined));
    let holds = !ends.any(|other| other.is_promised() || epoch(other) == epoch(act))
        && history.authors(Fact { sale: act.sale, change: Change::Pending }).next().is_some();
    findings.require(Rule::PendingEndsOnce, holds, Subject::Sale(act.sale), || {
        let citations = history.cite_sale(act.sale).into_iter().chain([history.cite_act(act)]);
        because(format!("{} was settled when it was not pending", history.sales.name(act.sale)), citations)
    });
}

/// Replicas tell a repeated group from a new one by its name, so a name used twice loses an edit.
pub fn judge_group_names(history: &History, findings: &mut Findings) {
    let mut named = HashMap::default();
    for (act, saved) in history.acts.iter().filter_map(|act| Some((act, act.saved()?))) {
        let other: Option<&Act> = named.insert(saved.group, act);
        findings.require(Rule::ExactlyOnce, other.is_none(), Subject::Sale(act.sale), || {
            because(
                "two edits have one group's name",
                other.into_iter().chain([act]).map(|act| history.cite_act(act)),
            )
        });
    }
}
