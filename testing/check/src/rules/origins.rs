//! From what was shown back to who did it: everything shown has an author, and stays.

use smallvec::SmallVec;

use super::ending::Ending;
use crate::Rule;
use crate::findings::{Citation, Findings, Subject, because};
use crate::history::{Act, Change, Deed, Fact, History, Look, Outcome, SaleId, View};

type Shown<'a> = (&'a View, &'a Look);

/// Every fact that anyone was ever shown, by sale.
pub struct Sightings<'a>(Vec<SmallVec<[Sighting<'a>; 1]>>);

#[derive(Clone)]
struct Sighting<'a> {
    change: Change,
    earliest: Shown<'a>,
    /// A look by some other device, other than a final read.
    other: Option<Shown<'a>>,
}

impl<'a> Sightings<'a> {
    pub fn gather(history: &'a History) -> Self {
        let mut sightings = vec![SmallVec::<[Sighting; 1]>::new(); history.sales.len()];
        for view in &history.views {
            for (look, fact) in
                view.looks.iter().flat_map(|look| look.facts.iter().map(move |fact| (look, fact)))
            {
                let of_sale = &mut sightings[fact.sale.index()];
                let Some(known) = of_sale.iter_mut().find(|known| known.change == fact.change) else {
                    of_sale.push(Sighting { change: fact.change, earliest: (view, look), other: None });
                    continue;
                };
                let mut later = (view, look);
                if look.told < known.earliest.1.told {
                    std::mem::swap(&mut later, &mut known.earliest);
                }
                if later.0.device != known.earliest.0.device && !history.is_final_look(later.0, later.1) {
                    known.other = Some(later);
                }
            }
        }
        Self(sightings)
    }

    pub fn facts_of(&self, sale: SaleId) -> impl Iterator<Item = Fact> {
        self.0[sale.index()].iter().map(move |sighting| Fact { sale, change: sighting.change })
    }
}

pub fn judge(
    history: &History,
    sightings: &Sightings,
    ending: &Ending,
    sale: SaleId,
    findings: &mut Findings,
) {
    let cite = |(view, look): Shown, fact| {
        history.cite_look(view, look, &format!("showed {}", history.describe(fact)))
    };
    let mut orphans = Vec::new();
    for sighting in &sightings.0[sale.index()] {
        let fact = Fact { sale, change: sighting.change };
        if !has_author(history, fact) {
            orphans.push((fact.change, cite(sighting.earliest, fact)));
            continue;
        }
        let asked =
            history.acts_on(sale).filter(|act| act.deed.could_make(fact.change)).min_by_key(|act| act.sent);
        let too_soon = asked.filter(|act| history.certainly_before(sighting.earliest.1.told, act.sent));
        findings.require(Rule::NothingInvented, too_soon.is_none(), Subject::Sale(sale), || {
            let asked = too_soon.map(|act| (act.sent, format!("device {} was asked for it", act.device.0)));
            because(
                "an edit was shown before it was asked for",
                asked.into_iter().chain([cite(sighting.earliest, fact)]),
            )
        });
        // An author's own view may have an edit that dies with it. Anyone else's got it from a server.
        let mut seers = [sighting.earliest].into_iter().chain(sighting.other);
        let stranger =
            seers.find(|(view, _)| history.authors(fact).all(|author| author.device != view.device));
        if let Some(shown) =
            stranger.filter(|&(view, look)| ending.knows(fact) && !history.is_final_look(view, look))
        {
            findings.require(Rule::ShownSurvives, ending.has(fact), Subject::Sale(sale), || {
                let citations = ending.cite(fact).into_iter().chain([cite(shown, fact)]);
                because(format!("{} was shown and then lost", history.describe(fact)), citations)
            });
        }
    }
    // A refund, an upgrade or a saved scan shows that its device had the sale as confirmed.
    let builds_on_sale =
        |act: &&Act| matches!(act.deed, Deed::Refund { .. } | Deed::Upgrade { .. } | Deed::Scan { .. });
    if let Some(act) = history.acts_on(sale).filter(builds_on_sale).find(|act| act.saved().is_some())
        && !has_author(history, Fact { sale, change: Change::Sold })
    {
        orphans.push((Change::Sold, history.cite_act(act)));
    }
    blame(history, sale, orphans, findings);
    judge_versions(history, sale, findings);
}

fn has_author(history: &History, fact: Fact) -> bool {
    (fact.change == Change::Sold && history.sales[fact.sale].preloaded)
        || history.authors(fact).next().is_some()
}

/// Reports each of the facts that nobody made under the most telling rule.
fn blame(history: &History, sale: SaleId, mut orphans: Vec<(Change, Citation)>, findings: &mut Findings) {
    let mut report = |rule, what: &str, orphan: Option<(Change, Citation)>| {
        findings.require(rule, orphan.is_none(), Subject::Sale(sale), || {
            let citations = history.cite_sale(sale).into_iter().chain(orphan.map(|(_, citation)| citation));
            because(format!("{} {what}", history.sales.name(sale)), citations)
        });
    };
    let mut take = |fits: &dyn Fn(Change) -> bool| {
        orphans.extract_if(.., |(change, _)| fits(*change)).reduce(|first, _| first)
    };
    for act in history.acts_on(sale).filter(|act| matches!(act.outcome, Outcome::Refused { .. })) {
        report(
            Rule::RefusalLeavesNoTrace,
            "shows an edit that was refused",
            take(&|change| act.deed.could_make(change)),
        );
    }
    if has_author(history, Fact { sale, change: Change::Sold }) {
        let revokes = |change| matches!(change, Change::Ended(..) | Change::Declined | Change::Pending);
        report(
            Rule::NeverRevoked,
            "was confirmed, and then undone with no refund or upgrade",
            take(&revokes),
        );
    } else if history.acts_on(sale).any(|act| act.made(Change::Pending)) {
        report(
            Rule::PendingIsNotValid,
            "was taken as valid, but never confirmed",
            take(&|change| change == Change::Sold),
        );
    }
    if let Some(orphan) = take(&|_| true) {
        report(Rule::NothingInvented, "shows an edit that nobody made", Some(orphan));
    }
}

/// Reads must show each line as it was confirmed. If no confirmation was recorded, they must agree.
fn judge_versions(history: &History, sale: SaleId, findings: &mut Findings) {
    let lines = &history.sales[sale].lines;
    for line in
        lines.iter().filter(|line| line.read && has_author(history, Fact { sale, change: line.made_by }))
    {
        let versions = lines.iter().filter(|other| other.ending() == line.ending());
        let unrecorded_authors =
            history.acts_on(sale).filter(|act| history.may_have_made(act, line.made_by)).count();
        let holds =
            line.told || versions.clone().filter(|version| !version.told).count() <= unrecorded_authors;
        findings.require(Rule::Unaltered, holds, Subject::Sale(sale), || {
            let citations = versions.map(|version| {
                let (how, goods) = (if version.told { "confirmed" } else { "read" }, &version.goods);
                let item = history.describe_item(goods.item);
                (
                    version.known_at,
                    format!("it was {how} as units {:?} of {item} at {}", goods.units, goods.price),
                )
            });
            let (line, sale) = (history.names.text(line.id), history.sales.name(sale));
            because(format!("line {line} of {sale} is not as it was confirmed"), citations)
        });
    }
}
