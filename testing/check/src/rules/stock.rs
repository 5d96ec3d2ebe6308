//! Where every unit is in the end: sold, free, spendable, stranded, or else leaked.
//!
//! The store's own report says what is free and who holds what. The record says what is sold and which
//! holders are lost, and the devices say what they can spend. Each is held against the others.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use super::ending::Ending;
use super::owners::{Claim, judge_past_sales, units_of};
use crate::Rule;
use crate::findings::{Citation, Findings, Subject, because};
use crate::history::{Change, History, Item, Name, Reading, Stock, Units, unit_count, units};
use crate::record::DeviceNumber;
use crate::record::traffic::{Ranges, StockReport};

#[derive(Clone, Copy, Default)]
pub struct Figures {
    pub stranded_units: u64,
    pub leaked_units: u64,
}

/// A holder that is neither of these has no excuse for its units.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Holder {
    Live(DeviceNumber),
    /// Its device is away, or gave it up after a wipe or a rollback.
    Lost,
}

/// What a final read says of one item. Without a report, it is wholly free.
type Account<'a> = (&'a Reading<Stock>, Option<&'a StockReport>);

/// What a live device can spend of one item.
type Spendable<'a> = (&'a Reading<Vec<(Item, Ranges)>>, &'a Ranges);

struct Auditor<'a> {
    history: &'a History,
    ending: &'a Ending<'a>,
    holders: HashMap<Name, Holder>,
    reports: HashMap<Item, Vec<Account<'a>>>,
    /// The final reads of whole scopes that left out wholly free items.
    sweeps: HashMap<Name, Vec<&'a Reading<Stock>>>,
    spendable: HashMap<Item, Vec<Spendable<'a>>>,
}

/// All that is known of one item.
struct Case<'a> {
    item: Item,
    stock: u64,
    claims: &'a [Claim<'a>],
    /// The units that were sold before the run, in sales that the record does not name.
    past: Units,
    /// Those, and the units of the lines that are valid in the end.
    sold: Units,
    accounts: Vec<Account<'a>>,
    spendable: &'a [Spendable<'a>],
}

/// Returns the figures if the record has all that they need.
pub fn judge(
    history: &History,
    ending: &Ending,
    claims: &[Claim],
    findings: &mut Findings,
) -> Option<Figures> {
    let auditor = Auditor::new(history, ending);
    let unreported = history.catalog.keys().filter(|&&item| auditor.accounts(item).is_empty());
    let lacks_reports = findings
        .gap_if_any("items with no final `stock`", unreported.map(|&item| history.describe_item(item)));
    let unasked = auditor.unasked_holders().into_iter().map(|device| format!("device {}", device.0));
    let lacks_holdings = findings.gap_if_any("devices that hold rights, with no final `holdings`", unasked);
    let is_measurable =
        ending.is_complete && !history.catalog.is_empty() && !lacks_reports && !lacks_holdings;

    let mut figures = Figures::default();
    for (&item, &stock) in &history.catalog {
        let claims = &claims[claims.partition_point(|claim| claim.item < item)..];
        let claims = &claims[..claims.partition_point(|claim| claim.item == item)];
        let past = judge_past_sales(history, (item, stock), claims, findings);
        let sold = units_of(claims.iter().filter(|claim| auditor.is_valid(claim))) | &past;
        let spendable = auditor.spendable.get(&item).map_or(&[][..], Vec::as_slice);
        let case = Case { item, stock, claims, past, sold, accounts: auditor.accounts(item), spendable };
        auditor.judge_sums(&case, findings);
        if ending.is_complete {
            auditor.judge_against_sales(&case, findings);
        }
        if is_measurable {
            auditor.count_unsold(&case, &mut figures, findings);
        }
    }
    is_measurable.then_some(figures)
}

impl<'a> Auditor<'a> {
    fn new(history: &'a History, ending: &'a Ending<'a>) -> Self {
        let (reports, sweeps, spendable) = Default::default();
        let mut auditor = Self { history, ending, holders: holders(history), reports, sweeps, spendable };
        for reading in history.finals(&history.stocks) {
            for (&item, report) in &reading.content.reports {
                auditor.reports.entry(item).or_default().push((reading, Some(report)));
            }
            if let Some(scope) = reading.content.scope.filter(|_| reading.content.touched_only) {
                auditor.sweeps.entry(scope).or_default().push(reading);
            }
        }
        for reading in history.finals(&history.holdings) {
            for (item, ranges) in &reading.content {
                auditor.spendable.entry(*item).or_default().push((reading, ranges));
            }
        }
        auditor
    }

    /// Earliest first.
    fn accounts(&self, item: Item) -> Vec<Account<'a>> {
        let sweeps = self.sweeps.get(&item.scope).into_iter().flatten();
        let silent =
            sweeps.filter(|sweep| !sweep.content.reports.contains_key(&item)).map(|&sweep| (sweep, None));
        let mut accounts: Vec<_> =
            self.reports.get(&item).into_iter().flatten().copied().chain(silent).collect();
        accounts.sort_by_key(|(reading, _)| reading.told);
        accounts
    }

    fn holder(&self, id: &str) -> Option<Holder> {
        self.holders.get(&self.history.names.find(id)?).copied()
    }

    fn unasked_holders(&self) -> BTreeSet<DeviceNumber> {
        let asked: HashSet<_> =
            self.history.finals(&self.history.holdings).map(|reading| reading.device).collect();
        let reports = self.reports.values().flatten().filter_map(|(_, report)| *report);
        let holdings = reports.flat_map(|report| &report.holders).filter(|held| !held.units.is_empty());
        let unasked = holdings.filter_map(|held| match self.holder(&held.holder) {
            Some(Holder::Live(device)) if !asked.contains(&device) => Some(device),
            _ => None,
        });
        unasked.collect()
    }

    fn is_valid(&self, claim: &Claim) -> bool {
        let is_preloaded = self.history.sales[claim.sale].preloaded && claim.line.made_by == Change::Sold;
        (is_preloaded || self.ending.has(claim.sold()))
            && !self.ending.has(claim.ended())
            && !claim.is_superseded(self.history)
    }

    fn judge_sums(&self, case: &Case, findings: &mut Findings) {
        let (subject, name) = (Subject::Item(case.item), || self.history.describe_item(case.item));
        for account in &case.accounts {
            let &(reading, Some(report)) = account else { continue };
            let (free, held) = (units(&report.free_units), held_units(report, |_| true));
            let listed_held: u64 = report.holders.iter().map(|held| unit_count(&units(&held.units))).sum();
            let adds_up = report.stock == case.stock
                && [report.free, report.held, report.sold].map(u128::from).iter().sum::<u128>()
                    == u128::from(case.stock)
                && (unit_count(&free), unit_count(&held), listed_held)
                    == (report.free, report.held, report.held)
                && free.is_disjoint(&held);
            findings.require(Rule::StockAddsUp, adds_up, subject, || {
                let listed = (reading.told, format!("it lists units {free} as free, and {held} as held"));
                because(
                    format!("the report of {} does not add up to its stock of {}", name(), case.stock),
                    [cite(account), listed],
                )
            });
            findings.require(Rule::OneOwner, report.alarms.is_empty(), subject, || {
                because(
                    format!("an honest device spent {} twice", name()),
                    [(reading.told, format!("{:?}", report.alarms))],
                )
            });
        }
    }

    fn judge_against_sales(&self, case: &Case, findings: &mut Findings) {
        let (history, subject, Some(last)) = (self.history, Subject::Item(case.item), case.accounts.last())
        else {
            return;
        };
        let sold = unit_count(&case.sold);
        // A later read of the item alone does not excuse its scope's last report.
        let last_of_scope = case.accounts.iter().rfind(|(reading, _)| reading.content.scope.is_some());
        for account in last_of_scope.filter(|it| !std::ptr::eq(*it, last)).into_iter().chain([last]) {
            findings.require(
                Rule::StockAddsUp,
                sold == account.1.map_or(0, |report| report.sold),
                subject,
                || {
                    because(
                        format!("valid lines have {sold} units of {}", history.describe_item(case.item)),
                        [cite(account)],
                    )
                },
            );
        }
        // A sale that died with its device was still confirmed to a customer, so its units count as taken.
        let standing = case.claims.iter().filter(|claim| !self.ending.has(claim.ended()));
        let taken = units_of(standing.clone()) | &case.past;
        let mut forbid = |offered: Option<Units>, offer: &dyn Fn() -> Citation| {
            let clash = offered.map_or_else(|| taken.clone(), |offered| &offered & &taken);
            findings.require(Rule::OneOwner, clash.is_empty(), subject, || {
                let claim =
                    standing.clone().find(|claim| !units(&claim.line.goods.units).is_disjoint(&clash));
                let summary =
                    format!("units {clash} of {} are sold, yet on sale", history.describe_item(case.item));
                because(summary, claim.map(|claim| claim.cite(history)).into_iter().chain([offer()]))
            });
        };
        for account in &case.accounts {
            forbid(account.1.map(|report| units(&report.free_units)), &|| cite(account));
        }
        for &(reading, ranges) in case.spendable {
            forbid(Some(units(ranges)), &|| {
                (reading.told, format!("device {} can spend them", reading.device.0))
            });
        }
    }

    fn count_unsold(&self, case: &Case, figures: &mut Figures, findings: &mut Findings) {
        let Some(reports) = case.accounts.iter().map(|(_, report)| *report).collect::<Option<Vec<_>>>()
        else {
            return;
        };
        let mut stranded = Units::new();
        for report in &reports {
            stranded |= held_units(report, |id| self.holder(id) == Some(Holder::Lost));
        }
        let free = units(reports.iter().flat_map(|report| &report.free_units));
        let accounted =
            &case.sold | &stranded | free | units(case.spendable.iter().flat_map(|&(_, ranges)| ranges));
        let leaked = case.stock.saturating_sub(unit_count(&accounted));
        figures.stranded_units += unit_count(&(stranded - &case.sold));
        figures.leaked_units += leaked;
        findings.require(Rule::NoLeak, leaked == 0, Subject::Item(case.item), || {
            let holders = case.accounts.last().into_iter().flat_map(|(reading, report)| {
                let holders = report.iter().flat_map(|report| &report.holders);
                let unspendable = holders.filter(|held| !units(&held.units).is_subset(&accounted)).take(3);
                unspendable.map(|held| {
                    (reading.told, format!("holder {} has units {}", held.holder, units(&held.units)))
                })
            });
            let summary = format!(
                "{leaked} unsold units of {} can never be sold",
                self.history.describe_item(case.item)
            );
            because(summary, holders.chain(case.accounts.last().map(cite)))
        });
    }
}

fn holders(history: &History) -> HashMap<Name, Holder> {
    let mut holders = HashMap::default();
    for (&number, device) in &history.devices {
        let given_up = device
            .runs
            .windows(2)
            .filter(|runs| runs[0].holder != runs[1].holder && runs[1].disk.lost_edits());
        holders.extend(given_up.map(|runs| (runs[0].holder, Holder::Lost)));
        let state = if device.is_away() { Holder::Lost } else { Holder::Live(number) };
        holders.extend(device.runs.last().map(|run| (run.holder, state)));
    }
    holders
}

fn held_units(report: &StockReport, counts: impl Fn(&str) -> bool) -> Units {
    units(report.holders.iter().filter(|held| counts(&held.holder)).flat_map(|held| &held.units))
}

fn cite((reading, report): &Account) -> Citation {
    let says = report.map_or_else(
        || "left it out, as wholly free".to_owned(),
        |StockReport { stock, free, held, sold, .. }| {
            format!("has {stock} = {free} free + {held} held + {sold} sold")
        },
    );
    (reading.told, format!("device {}'s final stock report {says}", reading.device.0))
}
