//! Sales and takings over time, added up from the ledger.
//!
//! Servers keep no totals, since every sale would pay for them. So while somebody is looking, a pass reads a site's
//! ledger a page at a time, as the `survey` does. All passes share one pace, which bounds the console's own work too.
//!
//! A payment is placed in time by its till's clock, because nothing else knows when an offline sale was made. The sums
//! for trading days use no clock. Who took a payment is told from its key, which a role makes end in the device's tag,
//! and not from the name that the device wrote in the row.
//!
//! Each currency has a tally of its own, and an answer has the money of just one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use seamline_core::{DeviceId, Entry, Scope};
use seamline_server::{SEARCH_ROWS_MAX, Search, Sieve, Span};
use seamline_tickets::{Books, Correction, Currency, Money, Paid};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::axis::{Axis, unix_ms};
use crate::devices::Fleet;
use crate::lines::lock;
use crate::survey::Survey;
use crate::walker::Walker;
use crate::{Console, Coverage, Error};

/// Between any two steps, of whichever passes.
const STEP_PAUSE: Duration = Duration::from_millis(10);
/// A payment that is dated further ahead than this has no place on a chart.
const CLOCK_AHEAD_MAX_MS: u64 = 60_000;
/// Devices choose the names of days and tenders. Those beyond so many in one site are added up under no name.
const NAMES_MAX: usize = 2048;
/// Payments in further currencies at one site are left out, as rows that make no sense are.
const CURRENCIES_MAX: usize = 32;
/// What a filter calls the payments that name no currency.
const NO_CURRENCY: &str = "none";
/// How many tills, tenders and latest payments are listed.
const LISTED_MAX: usize = 8;
const SITES_OR_DAYS_LISTED_MAX: usize = 100;
/// Beyond so many, the sums of single devices are dropped, and read again if they are wanted.
const DEVICES_KEPT_MAX: usize = 32;

/// Whose trade to show, and how far back.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default)]
pub struct TradeFilter {
    /// How far back.
    pub span: Span,
    /// Only this site's.
    pub site: Option<Scope>,
    /// Only that of the device with this id.
    pub device: Option<String>,
    /// The money in this currency, or with `none` that in none. By default, in the one that has the most payments.
    pub currency: Option<String>,
}

/// The payments that have reached a server. Each list of shares has only its largest.
#[derive(Debug, Clone, Serialize)]
pub struct Trade {
    /// That of all the sums of money. The counts in `points` and `total` are of every currency.
    pub currency: Option<Currency>,
    /// All that the ledgers have.
    pub currencies: Vec<Option<Currency>>,
    /// The times of the points.
    pub axis: Axis,
    /// The payments of each step, by their tills' clocks.
    pub points: Vec<Turnover>,
    /// All of those.
    pub total: Turnover,
    /// The same by site.
    pub sites: Vec<Share>,
    /// The same by till.
    pub tills: Vec<Share>,
    /// The same by tender. A sale counts once for each tender that it was paid with, as last corrected.
    pub tenders: Vec<Share>,
    /// The part of those that has a tax rate, by that percentage.
    pub taxes: Vec<Share>,
    /// All that the ledgers have, by trading day and whatever any clock said. The earliest day is first.
    pub days: Vec<Share>,
    /// The archived part of each day that has some in this span. A total has no one time, so only `days` counts these.
    pub archived: Vec<Share>,
    /// How many sales of those days, in the other currencies, are archived and so missing from the counts.
    pub archived_apart: u64,
    /// The latest first.
    pub latest: Vec<PaymentLine>,
    /// How many payments are dated in the future, and so count only in their days.
    pub misdated: u64,
    /// How many rows make no sense, and are left out.
    pub unreadable: u64,
    /// The sites whose ledgers may lack payments that have receipts.
    pub short: Vec<Scope>,
    /// Which ledgers have been read, and when.
    pub coverage: Coverage,
}

/// Some payments, added up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Turnover {
    /// How many were for sales.
    pub sales: u64,
    /// How many were for refunds and upgrades.
    pub exchanges: u64,
    /// What was taken, less what was paid out, without tips.
    pub takings: Money,
    /// The tips.
    pub tips: Money,
    /// The tax that the takings include.
    pub tax: Money,
    /// How many sales a correction has taken from a tender. It may be read before its sale.
    #[serde(skip)]
    reversals: u64,
}

/// The turnover of one site, till, tender or day.
#[derive(Debug, Clone, Serialize)]
pub struct Share {
    /// Which. It is empty for those that have no name.
    pub name: String,
    /// The id, if it is a till.
    pub device: Option<String>,
    /// The home, if it is a till.
    pub home: Option<Scope>,
    /// Its payments.
    #[serde(flatten)]
    pub turnover: Turnover,
}

/// One payment.
#[derive(Debug, Clone, Serialize)]
pub struct PaymentLine {
    /// The till's clock, since 1970.
    pub clock_ms: u64,
    /// The sale, unless that was made on another day or at another site.
    pub sale: Option<String>,
    /// Whether it was for the sale itself, and not a refund or an upgrade.
    pub is_sale: bool,
    /// Negative if the till paid out.
    pub amount: Money,
    /// What was paid beyond that.
    pub tip: Money,
    /// None if it names none.
    pub currency: Option<Currency>,
    /// Whether it is one half of a correction of a sale's tenders.
    pub is_correction: bool,
    /// Whether it is the half that takes back what was rung up.
    pub is_reversal: bool,
    /// As the till wrote it.
    pub cashier: String,
    /// Likewise.
    pub tender: String,
}

/// A site's ledger, or one device's part of it.
type Subject = (Scope, Option<DeviceId>);

#[derive(Default)]
pub(crate) struct Tallies {
    subjects: Mutex<BTreeMap<Subject, Survey<Ledger>>>,
    pace: tokio::sync::Mutex<()>,
}

/// What one pass found.
#[derive(Default)]
struct Ledger {
    tallies: BTreeMap<Option<Currency>, Tally>,
    unreadable: u64,
    is_short: bool,
}

/// The payments in one currency.
#[derive(Default)]
struct Tally {
    spans: BTreeMap<Span, SpanTally>,
    days: ByName,
    /// The clock of each day's first payment.
    began_ms: ByName<Option<u64>>,
    /// By day, with the clock of its last archived payment.
    archived: ByName<(u64, Turnover)>,
    latest: Vec<PaymentLine>,
    misdated: u64,
    rows: u64,
}

#[derive(Default)]
struct SpanTally {
    /// By when each step began.
    steps: BTreeMap<u64, Turnover>,
    tags: ByName<ByStep>,
    tenders: ByName<ByStep>,
    rates: ByName<ByStep>,
}

#[derive(Default)]
struct ByName<Sum = Turnover>(BTreeMap<String, Sum>);

/// With when each step began, since the first ones leave the chart while a tally is in use.
type ByStep = Vec<(u64, Turnover)>;

impl Console {
    /// What the last passes found. Ask again while [`Coverage::searching`] has any scope.
    pub async fn trade(self: &Arc<Self>, filter: &TradeFilter) -> Result<Trade, Error> {
        let (roll_call, fleet) = (self.roll_call().await?, self.fleet().await?);
        let subjects: Vec<_> = match (&filter.device, filter.site) {
            (Some(id), _) => vec![fleet.find(id).map(|(device, row)| (row.home, Some(device)))?],
            (None, Some(site)) => vec![roll_call.hosts(site).map(|_| (site, None))?],
            (None, None) => roll_call.scopes().map(|scope| (scope, None)).collect(),
        };
        self.check_not_recovering().await?;
        let (tallies, coverage) = self.last_tallies(&subjects);
        Ok(Trade::new(filter, &tallies, coverage, &fleet))
    }

    /// Starts the passes that are due.
    fn last_tallies(self: &Arc<Self>, subjects: &[Subject]) -> (Vec<(Scope, Arc<Ledger>)>, Coverage) {
        self.surveys.note_look();
        let mut surveys = lock(&self.tallies.subjects);
        if surveys.keys().filter(|(_, device)| device.is_some()).count() > DEVICES_KEPT_MAX {
            surveys.retain(|subject, survey| subject.1.is_none() || survey.is_running());
        }
        let (mut found, mut coverage) = (Vec::new(), Coverage::default());
        for &subject in subjects {
            let survey = surveys.entry(subject).or_default();
            if survey.start_if_due() {
                tokio::spawn(self.clone().run_tally(subject));
            }
            found.extend(survey.last_found(subject.0, &mut coverage).map(|tally| (subject.0, tally)));
        }
        (found, coverage)
    }

    async fn run_tally(self: Arc<Self>, subject: Subject) {
        let (began_at, mut steps) = (Instant::now(), 0);
        let tally = crate::survey::outcome_of(self.tally(subject, &mut steps)).await;
        let mut surveys = lock(&self.tallies.subjects);
        surveys.entry(subject).or_default().finish(tally, began_at, STEP_PAUSE * steps);
    }

    async fn tally(&self, (scope, device): Subject, steps: &mut u32) -> Result<Ledger, Error> {
        let tag = device.map(DeviceId::tag);
        let prefix = Books { site: scope, day: None }.ledger().prefix;
        let sieve = Sieve::KeyContains(tag.clone().unwrap_or_default());
        let search = Search { scope, prefix, after: None, sieve, rows_max: SEARCH_ROWS_MAX };
        let cuts = self.cut_with_all_receipts(scope).await?;
        let mut tally = Ledger { is_short: cuts.is_none(), ..Ledger::default() };
        let mut walker = Walker::after(search, &cuts.unwrap_or_default());
        loop {
            self.surveys.until_looked_at().await;
            let turn = self.tallies.pace.lock().await;
            sleep(STEP_PAUSE).await;
            drop(turn);
            *steps += 1;
            let rows = walker.step(self).await?;
            let now_ms = unix_ms();
            for (key, row) in rows.into_iter().map(Arc::unwrap_or_clone) {
                match Paid::of(&Entry { scope, key, row }) {
                    Some(Ok(paid)) if tag.as_ref().is_none_or(|tag| *tag == paid.tag) => {
                        tally.add(paid, now_ms)
                    }
                    Some(Err(_)) => tally.unreadable += 1,
                    _ => {}
                }
            }
            if walker.is_done() {
                return Ok(tally);
            }
        }
    }
}

impl Ledger {
    fn add(&mut self, paid: Paid, now_ms: u64) {
        let currency = paid.breakdown.currency;
        if self.tallies.len() < CURRENCIES_MAX || self.tallies.contains_key(&currency) {
            self.tallies.entry(currency).or_default().add(paid, now_ms);
        } else {
            self.unreadable += 1;
        }
    }
}

impl Tally {
    fn add(&mut self, paid: Paid, now_ms: u64) {
        let (breakdown, is_sale) = (&paid.breakdown, paid.archived.map_or(paid.is_sale, |it| it.are_sales));
        let count =
            if breakdown.correction.is_some() { 0 } else { paid.archived.map_or(1, |it| it.payments) };
        let sales = if is_sale { count } else { 0 };
        let counts = Turnover { sales, exchanges: count - sales, ..Turnover::default() };
        let turnover =
            Turnover { takings: paid.amount, tips: breakdown.tip(), tax: breakdown.tax(), ..counts };
        self.rows += 1;
        self.days.add(&paid.day, turnover);
        self.began_ms.note_earliest(&paid.day, Some(paid.clock_ms));
        // A total has no one time, so it is on no chart.
        if paid.archived.is_some() {
            return self.archived.add_until(&paid.day, (paid.clock_ms, turnover));
        }
        let is_misdated = paid.clock_ms > now_ms + CLOCK_AHEAD_MAX_MS;
        self.misdated += u64::from(is_misdated);
        for span in Span::ALL.into_iter().filter(|_| !is_misdated) {
            let axis = Axis::until(now_ms, span);
            if let Some(step) = axis.step_at(paid.clock_ms.min(now_ms)) {
                let tally = self.spans.entry(span).or_default();
                tally.steps.entry(axis.time_of(step)).or_default().add(turnover);
                tally.tags.add_at(&paid.tag, axis.time_of(step), turnover);
                let mut counted = BTreeSet::new();
                for it in &breakdown.tenders {
                    let counts = match breakdown.correction {
                        _ if !counted.insert(&it.tender) => Turnover::default(),
                        Some(Correction::Reversal) => Turnover { reversals: 1, ..counts },
                        Some(Correction::Entry) => Turnover { sales: 1, ..counts },
                        None => counts,
                    };
                    let part = Turnover { takings: it.takings(), tips: it.tip, ..counts };
                    tally.tenders.add_at(&it.tender, axis.time_of(step), part);
                }
                for it in &breakdown.taxes {
                    let part = Turnover { takings: it.total, tax: it.tax, ..counts };
                    tally.rates.add_at(&it.rate.percent().to_string(), axis.time_of(step), part);
                }
            }
        }
        let place = self.latest.partition_point(|line| line.clock_ms >= paid.clock_ms);
        if place < LISTED_MAX {
            self.latest.insert(place, paid.into());
            self.latest.truncate(LISTED_MAX);
        }
    }
}

impl Trade {
    fn new(
        filter: &TradeFilter,
        ledgers: &[(Scope, Arc<Ledger>)],
        coverage: Coverage,
        fleet: &Fleet,
    ) -> Self {
        let (span, axis) = (filter.span, Axis::until(unix_ms(), filter.span));
        let tallies =
            || ledgers.iter().flat_map(|(site, it)| it.tallies.iter().map(move |tally| (site, tally)));
        let mut rows = BTreeMap::<_, u64>::new();
        tallies().for_each(|(_, (currency, tally))| *rows.entry(*currency).or_default() += tally.rows);
        let is_chosen = |currency: &Option<Currency>| {
            filter.currency.as_deref() == Some(currency.as_ref().map_or(NO_CURRENCY, Currency::as_str))
        };
        let currency = rows.iter().max_by_key(|(it, rows)| (is_chosen(it), **rows)).and_then(|(it, _)| *it);
        let (mut points, mut total) = (vec![Turnover::default(); axis.steps], Turnover::default());
        let [mut sites, mut tenders, mut rates, mut days]: [ByName; 4] = Default::default();
        let (mut tills, mut latest) = (Vec::new(), Vec::new());
        let [mut archived, mut archived_apart]: [ByName<(u64, Turnover)>; 2] = Default::default();
        let mut began_ms = ByName::default();
        for (site, (its_currency, tally)) in tallies() {
            latest.extend_from_slice(&tally.latest);
            let is_shown = *its_currency == currency;
            for (&time_ms, &turnover) in tally.spans.get(&span).into_iter().flat_map(|it| &it.steps) {
                let Some(step) = axis.step_at(time_ms) else { continue };
                let Turnover { sales, exchanges, .. } = turnover;
                let counted =
                    if is_shown { turnover } else { Turnover { sales, exchanges, ..Turnover::default() } };
                points[step].add(counted);
                total.add(counted);
                if is_shown {
                    sites.add(&site.to_string(), turnover);
                }
            }
            let archived = if is_shown { &mut archived } else { &mut archived_apart };
            tally.archived.0.iter().for_each(|(day, &part)| archived.add_until(day, part));
            if !is_shown {
                continue;
            }
            days.merge(&tally.days);
            tally.began_ms.0.iter().for_each(|(day, &clock_ms)| began_ms.note_earliest(day, clock_ms));
            let Some(tally) = tally.spans.get(&span) else { continue };
            tenders.merge(&tally.tenders.within(axis));
            rates.merge(&tally.rates.within(axis));
            tills.extend(
                tally.tags.within(axis).largest(LISTED_MAX).into_iter().map(|share| share.of_till(fleet)),
            );
        }
        latest.sort_by_key(|line| std::cmp::Reverse(line.clock_ms));
        latest.truncate(LISTED_MAX);
        Self {
            currency,
            currencies: rows.into_keys().collect(),
            axis,
            points,
            total,
            sites: sites.largest(SITES_OR_DAYS_LISTED_MAX),
            tills: largest(tills, LISTED_MAX),
            tenders: tenders.as_corrected().largest(LISTED_MAX),
            taxes: rates.largest(SITES_OR_DAYS_LISTED_MAX),
            days: days.latest_days(&began_ms),
            archived: archived.within(axis).largest(SITES_OR_DAYS_LISTED_MAX),
            archived_apart: archived_apart
                .within(axis)
                .0
                .values()
                .fold(0, |sum, it| it.sales.saturating_add(sum)),
            latest,
            misdated: tallies().map(|(_, (_, tally))| tally.misdated).sum(),
            unreadable: ledgers.iter().map(|(_, ledger)| ledger.unreadable).sum(),
            short: ledgers.iter().filter(|(_, it)| it.is_short).map(|&(site, _)| site).collect(),
            coverage,
        }
    }
}

impl<Sum: Default> ByName<Sum> {
    fn sum_of(&mut self, name: &str) -> &mut Sum {
        let name = if self.0.len() < NAMES_MAX || self.0.contains_key(name) { name } else { "" };
        self.0.entry(name.to_owned()).or_default()
    }
}

impl ByName<(u64, Turnover)> {
    fn add_until(&mut self, name: &str, (clock_ms, turnover): (u64, Turnover)) {
        let (last_ms, sum) = self.sum_of(name);
        *last_ms = clock_ms.max(*last_ms);
        sum.add(turnover);
    }

    fn within(self, axis: Axis) -> ByName {
        let recent = self.0.into_iter().filter(|(_, (last_ms, _))| *last_ms >= axis.time_of(0));
        ByName(recent.map(|(day, (_, turnover))| (day, turnover)).collect())
    }
}

impl ByName<Option<u64>> {
    fn note_earliest(&mut self, name: &str, clock_ms: Option<u64>) {
        let earliest = self.sum_of(name);
        *earliest = earliest.iter().copied().chain(clock_ms).min();
    }
}

impl ByName<ByStep> {
    fn add_at(&mut self, name: &str, time_ms: u64, turnover: Turnover) {
        let steps = self.sum_of(name);
        match steps.iter_mut().rfind(|(began_ms, _)| *began_ms == time_ms) {
            Some((_, sum)) => sum.add(turnover),
            None => steps.push((time_ms, turnover)),
        }
    }

    fn within(&self, axis: Axis) -> ByName {
        let mut sums: ByName = ByName::default();
        for (name, steps) in &self.0 {
            let shown = steps.iter().filter(|(time_ms, _)| axis.step_at(*time_ms).is_some());
            shown.for_each(|&(_, turnover)| sums.add(name, turnover));
        }
        sums
    }
}

impl ByName {
    fn add(&mut self, name: &str, turnover: Turnover) {
        self.sum_of(name).add(turnover);
    }

    fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &turnover)| self.add(name, turnover));
    }

    /// Nothing is left of a tender that was only rung up by mistake.
    fn as_corrected(&self) -> Self {
        let net = |(name, it): (&String, &Turnover)| {
            (name.clone(), Turnover { sales: it.sales.saturating_sub(it.reversals), reversals: 0, ..*it })
        };
        Self(self.0.iter().map(net).filter(|(_, it)| *it != Turnover::default()).collect())
    }

    /// Days that are named as dates go by their names, after the others, which go by their first payments.
    fn latest_days(&self, began_ms: &ByName<Option<u64>>) -> Vec<Share> {
        let mut days = self.shares();
        days.sort_by_cached_key(|Share { name, .. }| {
            (is_date(name).then(|| name.clone()), began_ms.0.get(name).copied())
        });
        days.split_off(days.len().saturating_sub(SITES_OR_DAYS_LISTED_MAX))
    }

    fn largest(&self, count: usize) -> Vec<Share> {
        largest(self.shares(), count)
    }

    fn shares(&self) -> Vec<Share> {
        let share = |(name, &turnover): (&String, _)| Share {
            name: name.clone(),
            device: None,
            home: None,
            turnover,
        };
        self.0.iter().map(share).collect()
    }
}

/// Whether it is written as `2027-06-25` is.
fn is_date(day: &str) -> bool {
    day.split('-').map(str::len).eq([4, 2, 2])
        && day.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit())
}

/// A till that pays out much is as much worth a look as one that takes much.
fn largest(mut shares: Vec<Share>, count: usize) -> Vec<Share> {
    shares.sort_by_key(|share| std::cmp::Reverse(share.turnover.takings.0.unsigned_abs()));
    shares.truncate(count);
    shares
}

impl Share {
    /// Replaces a tag with its device, unless it has none or several.
    fn of_till(self, fleet: &Fleet) -> Self {
        let till = if let [device] = fleet.with_tag(&self.name) { fleet.get(*device) } else { None };
        match till {
            Some(till) => {
                Self { name: till.name.clone(), device: Some(till.id.clone()), home: Some(till.home), ..self }
            }
            None => Self { name: format!("tagged {}", self.name), ..self },
        }
    }
}

impl Turnover {
    fn add(&mut self, other: Self) {
        self.sales = self.sales.saturating_add(other.sales);
        self.exchanges = self.exchanges.saturating_add(other.exchanges);
        self.takings = self.takings + other.takings;
        self.tips = self.tips + other.tips;
        self.tax = self.tax + other.tax;
        self.reversals = self.reversals.saturating_add(other.reversals);
    }
}

impl From<Paid> for PaymentLine {
    fn from(Paid { sale, is_sale, amount, breakdown, drawer, clock_ms, .. }: Paid) -> Self {
        let sale = sale.map(|sale| sale.to_string());
        let (tip, currency, is_correction) =
            (breakdown.tip(), breakdown.currency, breakdown.correction.is_some());
        Self {
            clock_ms,
            sale,
            is_sale,
            amount,
            tip,
            currency,
            is_correction,
            is_reversal: breakdown.correction == Some(Correction::Reversal),
            cashier: drawer.cashier,
            tender: drawer.tender,
        }
    }
}

#[cfg(test)]
mod tests {
    use seamline_tickets::Drawer;

    use super::*;

    #[test]
    fn a_wrong_clock_keeps_a_payment_off_the_chart_but_not_out_of_its_day() {
        let (now_ms, mut tally) = (1_800_000_000_000, Tally::default());
        for clock_ms in [0, now_ms - 1000, now_ms + 30_000, now_ms + 3_600_000, u64::MAX] {
            let (day, tag, drawer) = ("fri".to_owned(), "abcdef".to_owned(), Drawer::default());
            tally.add(
                Paid {
                    sale: None,
                    archived: None,
                    is_sale: true,
                    day,
                    tag,
                    amount: Money(5),
                    breakdown: Default::default(),
                    drawer,
                    clock_ms,
                },
                now_ms,
            );
        }
        let charted: u64 = tally.spans[&Span::Day].steps.values().map(|step| step.sales).sum();
        assert_eq!((charted, tally.misdated, tally.days.0["fri"].takings), (2, 2, Money(25)));
        assert_eq!(tally.latest.len(), 5, "a till's page lists its payments whatever their dates");
    }

    #[test]
    fn a_tally_outlives_its_panic() {
        let ((console, scope), mut coverage) = (crate::survey::tests::doomed_console(), Coverage::default());
        console.surveys.note_look();
        futures::FutureExt::now_or_never(console.clone().run_tally((scope, None))).unwrap();
        lock(&console.tallies.subjects)[&(scope, None)].last_found(scope, &mut coverage);
        assert_eq!(coverage.unserved, [scope]);
    }
}
