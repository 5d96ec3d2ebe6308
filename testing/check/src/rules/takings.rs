//! Takings are the cash: a till's own are what it was told to take and pay, and its site's say the same of it.
//!
//! A till that lost its disk is not judged, since its own takings went with that.

use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{Act, Change, Deed, Device, History, Name};

pub fn judge(history: &History, findings: &mut Findings) {
    let (of_sites, own): (Vec<_>, Vec<_>) =
        history.finals(&history.takings).partition(|it| it.content.site.is_some());
    for reading in own {
        let (device, day) = (&history.devices[&reading.device], reading.content.day);
        let Some(run) = device.runs.last().filter(|_| device.runs.iter().all(|run| !run.disk.lost_edits()))
        else {
            continue;
        };
        let total: i128 = reading.content.by_till.values().sum();
        let cashed_up = (reading.told, format!("device {} has takings of {total}", reading.device.0));
        if let Some(cash) = cash(history, device, day) {
            findings.require(Rule::LedgerBalances, total == cash, Subject::Read(reading.told), || {
                because(
                    format!("a till's takings are not the {cash} that it was told to take"),
                    [cashed_up.clone()],
                )
            });
        }
        for site in of_sites.iter().filter(|it| (it.content.site, it.content.day) == (Some(run.home), day)) {
            let booked = site.content.by_till.get(&run.name).copied().unwrap_or(0);
            findings.require(Rule::LedgerBalances, booked == total, Subject::Read(reading.told), || {
                let booked = (site.told, format!("its site has {booked} for it"));
                because("a till and its site differ about its takings", [cashed_up.clone(), booked])
            });
        }
    }
}

/// What a till was told to take on a day, unless some answer or settlement may have been lost with its process.
fn cash(history: &History, device: &Device, day: Name) -> Option<i128> {
    let acts = device.acts.iter().map(|&id| history.act(id));
    let is_unsettled = |act: &Act| {
        act.made(Change::Pending)
            && !history.acts_on(act.sale).any(|other| matches!(other.deed, Deed::Settle))
    };
    if acts.clone().any(|act| act.is_unknown() || is_unsettled(act)) {
        return None;
    }
    let of_day = acts.filter(|act| history.sales[act.sale].place.sold_at.day == day);
    Some(of_day.filter_map(Act::saved).map(|saved| i128::from(saved.amount)).sum())
}
