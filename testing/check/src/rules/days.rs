//! A pass for several days lets its holder in on those days, and afresh on each.

use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{Act, Deed, History, SaleId, Units};

pub fn judge(history: &History, sale: SaleId, findings: &mut Findings) {
    let Some(days) = &history.sales[sale].days else { return };
    // An upgrade gives its places other days.
    let is_as_sold = !history.acts_on(sale).any(|act| matches!(act.deed, Deed::Upgrade { .. }));
    for act in history.acts_on(sale) {
        let Some((day, saved)) = act.scan_day().zip(act.saved()) else { continue };
        let mut require = |holds: bool, flaw: &str| {
            findings.require(Rule::SecondScansFlagged, holds, Subject::Sale(sale), || {
                because(format!("a gate {flaw} on {}", history.names.text(day)), [history.cite_act(act)])
            });
        };
        if let Some(admitted) = saved.admitted.as_deref().filter(|_| is_as_sold) {
            let is_for_day = |(other, places): &(_, Units)| *other == day && admitted.is_subset(places);
            require(days.places.iter().any(is_for_day), "admitted someone who has no pass");
        }
        if saved.is_duplicate {
            let may_have_admitted = |other: &Act| {
                other.scan_day() == Some(day)
                    && (other.is_unknown() || other.saved().is_some_and(|saved| saved.admitted.is_some()))
            };
            require(
                history.acts_on(sale).any(may_have_admitted),
                "took someone for inside, though nobody had come in",
            );
        }
    }
}
