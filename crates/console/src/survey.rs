//! The search for what no index lists: pending sales, second scans, tickets with no sale, lines ended twice, and units used or lent twice.
//!
//! A second scan is two rows that were written apart, so no device could have indexed it, and an index kept by servers
//! would cost every sale something. Instead a *pass* walks a scope's keys in small steps, with a pause after each. A
//! request is answered at once from the last pass, and starts the next if one is due. A pass that nobody is waiting for
//! stops where it is, and goes on when someone looks again.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::OptionFuture;
use seamline_core::limits::READ_TARGETS_MAX;
use seamline_core::protocol::{KeyedRow, Read};
use seamline_core::rights::{RIGHT_PREFIX, Right, SeatMap, Slice, TWICE_PREFIX};
use seamline_core::{DeviceId, Scope, Shape, Units, codec};
use seamline_device::{Entry, Need, PendingRow, PendingState};
use seamline_server::{SEARCH_ROWS_MAX, Search, Sieve};
use seamline_stock_report::RowSource;
use seamline_tickets::archive::{day_of_sales, marker_for, marker_of};
use seamline_tickets::{
    Account, Ending, Endings, Landmark, Name, Order, SaleName, Sample, Scan, Ticket, Verdict,
};
use serde::Serialize;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::audit::{Audit, Schedule, Traces};
use crate::late_endings::LateEndings;
use crate::lines::lock;
use crate::patrol::{PASS_REST_MIN, Pace};
use crate::second_scans::SecondScan;
use crate::walker::Walker;
use crate::{Console, Error};

/// With a step of a millisecond or two, this keeps a pass to a few percent of its host's time.
const STEP_PAUSE: Duration = Duration::from_millis(40);
/// After a pass, the next is not due for this long, or for as long as that one took.
const REST_MIN: Duration = Duration::from_secs(2);
/// How long after the last request somebody is taken to be looking.
const ATTENTION_SPAN: Duration = Duration::from_secs(5);
/// How many of each kind are kept for a scope, beside any that are acknowledged. The rest are only counted.
const EXAMPLES_MAX: usize = 50;
/// How many of an item's seats that are out twice are named.
const SEATS_NAMED_MAX: usize = 10;
/// How many tickets one step reads in full.
const STEP_TICKETS: usize = 200;
/// How many ended lines of one sale are remembered. Only a forger gives a sale more, and the audit names that one.
const ENDED_LINES_MAX: usize = 1 << 16;

/// How much of the cluster has been searched.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Coverage {
    /// The scopes whose first pass or first audit is still under way, so that not all of theirs is listed yet. So it is
    /// during a later audit, once the last one is half a minute old.
    pub searching: Vec<Scope>,
    /// The scopes whose last pass failed, because no host served them.
    pub unserved: Vec<Scope>,
    /// Whether a recovery hides the books, so that none was searched.
    pub is_recovering: bool,
    /// How long ago the oldest of the finished passes began.
    pub age_ms: u64,
    /// The same for the audit alone, once it has an answer.
    pub audit_age_ms: Option<u64>,
}

/// What one pass found in one scope.
#[derive(Default)]
pub(crate) struct Findings {
    pub pending: Examples<PendingSale>,
    pub second_scans: Examples<SecondScan>,
    /// By the till that signed them: the sales that were admitted on its word, and have not arrived.
    pub without_sale: BTreeMap<DeviceId, Examples<SaleName>>,
    pub ended_twice: Examples<(SaleName, Option<Account>)>,
    /// By day, the sales that were ended after their day was archived, and may be in no archive.
    pub unchecked: BTreeMap<Name, Examples<SaleName>>,
    pub double_spends: Examples<DoubleSpend>,
    /// By the start of its rights' keys: how many units each device has sold on rights that no server has.
    pub sold_on_trust: BTreeMap<String, u64>,
    pub out_twice: Examples<OutTwice>,
}

/// A sale that its till has no rights for yet.
#[derive(Debug, Clone, Serialize)]
pub struct PendingSale {
    /// Its name.
    pub sale: String,
    /// What it waits for.
    pub needs: Vec<Need>,
}

/// Units of an item that are on two grants.
pub(crate) struct OutTwice {
    pub scope: Scope,
    pub item: String,
    pub units: u64,
    /// The labels of the first few, if they are seats. Two orders for one seat may have other numbers for it.
    pub seats: Vec<String>,
}

pub(crate) struct DoubleSpend {
    /// The key of the right, and the right itself unless it is gone.
    pub key: String,
    pub right: Option<Right>,
    pub units: u64,
    /// Whether any of them was handed back, as an operator's release does too.
    pub is_handed_back: bool,
    /// Whether an operator released them all.
    pub is_released: bool,
    pub is_written_off: bool,
}

pub(crate) struct Examples<T> {
    pub count: usize,
    pub first: Vec<T>,
    /// How many are kept.
    pub room: usize,
}

#[derive(Default)]
pub(crate) struct Surveys {
    scopes: Mutex<BTreeMap<Scope, Survey<Findings>>>,
    pub audit: Mutex<Schedule>,
    /// What the audit that is under way has found so far.
    pub audit_so_far: Mutex<Audit>,
    /// What rounds over the changes have found and when, until a whole pass has judged it.
    pub followed: Mutex<Vec<(Instant, Audit)>>,
    pub traces: Mutex<Traces>,
    looked_at: Mutex<Option<Instant>>,
    on_look: Notify,
    /// Only a patrol has one.
    pub pace: Option<Pace>,
}

#[derive(Default)]
pub(crate) struct Survey<Found> {
    /// With when that pass began.
    latest: Option<(Arc<Found>, Instant)>,
    has_failed: bool,
    is_running: bool,
    due_at: Option<Instant>,
}

impl<Found> Survey<Found> {
    /// Says whether the caller is to run a pass.
    pub fn start_if_due(&mut self) -> bool {
        let is_due = !self.is_running && self.due_at.is_none_or(|due_at| due_at <= Instant::now());
        self.is_running |= is_due;
        is_due
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// What the last pass found, and when that began.
    pub fn latest(&self) -> Option<(&Arc<Found>, Instant)> {
        self.latest.as_ref().map(|(found, began_at)| (found, *began_at))
    }

    /// What the last pass over a scope found. Notes its age, or that there is none.
    pub fn last_found(&self, scope: Scope, coverage: &mut Coverage) -> Option<Arc<Found>> {
        if self.has_failed {
            coverage.unserved.push(scope);
        } else if self.latest.is_none() {
            coverage.searching.push(scope);
        }
        let (found, began_at) = self.latest.as_ref()?;
        coverage.age_ms = coverage.age_ms.max(began_at.elapsed().as_millis() as u64);
        Some(found.clone())
    }

    pub fn finish(&mut self, found: Option<Found>, began_at: Instant, pauses: Duration) {
        self.is_running = false;
        self.has_failed = found.is_none();
        self.due_at = Some(Instant::now() + REST_MIN.max(pauses));
        if let Some(found) = found {
            self.latest = Some((found.into(), began_at));
        }
    }
}

impl Console {
    /// What the last passes over these scopes found. Starts those that are due.
    pub(crate) fn survey(self: &Arc<Self>, scopes: &[Scope]) -> (Vec<Arc<Findings>>, Coverage) {
        self.surveys.note_look();
        let (mut found, mut coverage) = (Vec::new(), Coverage::default());
        let mut surveys = lock(&self.surveys.scopes);
        for &scope in scopes {
            let survey = surveys.entry(scope).or_default();
            if survey.start_if_due() {
                tokio::spawn(self.clone().run_pass(scope));
            }
            found.extend(survey.last_found(scope, &mut coverage));
        }
        (found, coverage)
    }

    async fn run_pass(self: Arc<Self>, scope: Scope) {
        let _turn = OptionFuture::from(self.surveys.pace.as_ref().map(Pace::survey_turn)).await;
        let began_at = Instant::now();
        let mut surveyor = Surveyor { console: &self, scope, steps: 0, room: EXAMPLES_MAX };
        let findings = outcome_of(surveyor.run()).await;
        let mut surveys = lock(&self.surveys.scopes);
        surveys.entry(scope).or_default().finish(
            findings,
            began_at,
            self.surveys.rest(STEP_PAUSE * surveyor.steps),
        );
    }
}

/// What a pass found. One that panics has failed like any other. It must not stop the server, since one device's rows could
/// be the cause, nor count as running for ever, while its last findings pass for the present ones.
pub(crate) async fn outcome_of<T>(pass: impl Future<Output = Result<T, Error>>) -> Option<T> {
    AssertUnwindSafe(pass).catch_unwind().await.ok()?.ok()
}

/// The tickets whose scans call for a closer look.
struct Suspects {
    second_scans: Examples<SecondScan>,
    /// The prefixes of those that were admitted by a signature alone.
    on_trust: Vec<String>,
}

impl Suspects {
    fn sift(&mut self, (sale, rows): (SaleName, Shape), scans: &[Entry]) {
        let scans = Scan::read_all(scans);
        if scans.iter().any(|scan| scan.trust.is_some()) {
            self.on_trust.push(rows.prefix.clone());
        }
        self.second_scans.add_if_repeated(sale, rows, scans);
    }
}

struct Surveyor<'a> {
    console: &'a Console,
    scope: Scope,
    steps: u32,
    /// For the examples of each kind of alarm.
    room: usize,
}

impl Surveyor<'_> {
    async fn run(&mut self) -> Result<Findings, Error> {
        self.room += self.console.acknowledgements().await.len();
        let Suspects { second_scans, on_trust } = self.scans().await?;
        let (double_spends, sold_on_trust) = self.double_spends().await?;
        let (mut ended_twice, days) = self.ended_twice().await?;
        Ok(Findings {
            unchecked: self.check_late_endings(days, &mut ended_twice).await?,
            second_scans: second_scans.with_tickets(self.console).await?,
            without_sale: self.without_sale(&on_trust).await?,
            ended_twice: self.with_accounts(ended_twice).await?,
            double_spends,
            sold_on_trust,
            out_twice: self.out_twice().await?,
            // Last, because it goes stale first.
            pending: self.pending_sales().await?,
        })
    }

    async fn pending_sales(&mut self) -> Result<Examples<PendingSale>, Error> {
        let (scope, mut found) = (self.scope, Examples::default());
        self.walk_to(Landmark::Pending, |keyed| {
            let row = keyed.1.value().and_then(|value| PendingRow::decode(value));
            if let Some(PendingRow { state: PendingState::Pending, needs, .. }) = row
                && let Some((sale, _)) = Landmark::Pending.at(scope, &keyed.0)
            {
                found.add(PendingSale { sale: sale.to_string(), needs });
            }
        })
        .await?;
        Ok(found)
    }

    /// A ticket's scans have neighbouring keys.
    async fn scans(&mut self) -> Result<Suspects, Error> {
        let (scope, mut suspects) =
            (self.scope, Suspects { second_scans: Examples::with_room(self.room), on_trust: Vec::new() });
        let mut run: Option<((SaleName, Shape), Vec<Entry>)> = None;
        self.walk_to(Landmark::Scan, |keyed| {
            let Some(ticket) = Landmark::Scan.at(scope, &keyed.0) else { return };
            if let Some((last, scans)) = run.take_if(|(last, _)| *last != ticket) {
                suspects.sift(last, &scans);
            }
            let (key, row) = Arc::unwrap_or_clone(keyed);
            run.get_or_insert((ticket, Vec::new())).1.push(Entry { scope, key, row });
        })
        .await?;
        if let Some((last, scans)) = run {
            suspects.sift(last, &scans);
        }
        Ok(suspects)
    }

    async fn without_sale(
        &mut self,
        prefixes: &[String],
    ) -> Result<BTreeMap<DeviceId, Examples<SaleName>>, Error> {
        let mut found = BTreeMap::<_, Examples<_>>::new();
        for prefixes in prefixes.chunks(STEP_TICKETS) {
            let keys = prefixes.iter().filter_map(|prefix| marker_for(prefix)).collect();
            let read = Read { scope: self.scope, keys, prefixes: prefixes.to_vec(), after: None };
            let mut entries = self.console.read_all(read).await?;
            // A scan that comes after its sale was archived has no sale to be compared with.
            let found_keys = BTreeSet::from_iter(entries.iter().map(|entry| entry.key.clone()));
            let archived = prefixes.iter().filter(|it| {
                !found_keys.contains(*it) && marker_for(it).is_some_and(|it| found_keys.contains(&it))
            });
            archived.for_each(|prefix| entries.retain(|entry| !entry.key.starts_with(prefix)));
            // One sale may be on several days' lists, and each must be read by itself.
            let ticket_of = |entry: &Entry| prefixes.iter().position(|prefix| entry.key.starts_with(prefix));
            for rows in entries.chunk_by(|one, next| ticket_of(one) == ticket_of(next)) {
                let (sale, scans) = match Ticket::read_all(rows).next() {
                    Some(Ok(ticket)) => (ticket.sale, ticket.scans),
                    // Otherwise a forger could end its alarm by writing nonsense where the sale belongs.
                    Some(Err(broken)) => (broken.sale, Scan::read_all(rows)),
                    None => continue,
                };
                let unbacked =
                    scans.into_iter().filter(|scan| scan.unbacked && scan.verdict == Verdict::Admitted);
                for signer in BTreeSet::from_iter(unbacked.filter_map(|scan| Some(scan.trust?.signer))) {
                    found.entry(signer).or_default().add(sale.clone());
                }
            }
            self.steps += 1;
            sleep(STEP_PAUSE).await;
        }
        Ok(found)
    }

    /// Also returns the days that have any ending. The endings of one sale have neighbouring keys.
    async fn ended_twice(&mut self) -> Result<(Examples<SaleName>, BTreeSet<Name>), Error> {
        let (scope, mut sales) = (self.scope, Examples::with_room(self.room));
        let (mut last_sale, mut last_found, mut days) = (None, None, BTreeSet::new());
        let (mut ended, mut credited_at_price) = (BTreeMap::<_, Endings>::new(), BTreeSet::new());
        self.walk_to(Landmark::Ending, |keyed| {
            let Some((sale, _)) = Landmark::Ending.at(scope, &keyed.0) else { return };
            if last_sale.replace(sale.clone()).as_ref() != Some(&sale) || ended.len() > ENDED_LINES_MAX {
                ended.clear();
            }
            let (key, row) = Arc::unwrap_or_clone(keyed);
            let entry = Entry { scope, key, row };
            days.insert(sale.day.clone());
            if Ending::is_credited_at_price(&entry) {
                credited_at_price.insert(sale.clone());
            }
            for (line, ending) in Ending::all_in(&entry) {
                let is_again = ended.entry(line).or_default().add(&ending);
                if is_again && last_found.replace(sale.clone()).as_ref() != Some(&sale) {
                    sales.add(sale.clone());
                }
            }
            if last_found.as_ref() == Some(&sale) {
                credited_at_price.remove(&sale);
            }
        })
        .await?;
        self.add_overpaid(&Vec::from_iter(credited_at_price), &mut sales).await?;
        Ok((sales, days))
    }

    async fn with_accounts(
        &self,
        sales: Examples<SaleName>,
    ) -> Result<Examples<(SaleName, Option<Account>)>, Error> {
        let scope = self.scope;
        let prefixes = sales.first.iter().map(|sale| Sample::sale(sale).ledger().prefix).collect();
        let rows = self.console.read_all(Read { scope, keys: Vec::new(), prefixes, after: None }).await?;
        let mut accounts: BTreeMap<_, _> = Account::read_all(&rows).collect();
        let with_account = |sale| {
            let account = accounts.remove(&sale).and_then(Result::ok);
            (sale, account)
        };
        Ok(Examples {
            count: sales.count,
            room: sales.room,
            first: sales.first.into_iter().map(with_account).collect(),
        })
    }

    /// Only the ledger shows whether an earlier release has paid back more than a discounted sale took, or taken back too much.
    async fn add_overpaid(
        &mut self,
        suspects: &[SaleName],
        sales: &mut Examples<SaleName>,
    ) -> Result<(), Error> {
        for suspects in suspects.chunks(STEP_TICKETS) {
            let prefixes = suspects.iter().map(|sale| Sample::sale(sale).ledger().prefix).collect();
            let read = Read { scope: self.scope, keys: Vec::new(), prefixes, after: None };
            for (sale, account) in Account::read_all(&self.console.read_all(read).await?) {
                let Ok(account) = account else { continue };
                if account.overpaid().0 > 0
                    || (account.taken_back().0 > 0 && self.is_overcharged(&sale).await?)
                {
                    sales.add(sale);
                }
            }
            self.steps += 1;
            sleep(STEP_PAUSE).await;
        }
        Ok(())
    }

    /// Whether the tills hold more of a sale than refunding the rest of it would pay back.
    async fn is_overcharged(&self, sale: &SaleName) -> Result<bool, Error> {
        let [orders, ledger] = [Sample::sale(sale).orders(), Sample::sale(sale).ledger()].map(|it| it.prefix);
        let read =
            Read { scope: self.scope, keys: Vec::new(), prefixes: vec![ledger, orders.clone()], after: None };
        let rows = self.console.read_all(read).await?;
        let (orders, ledger): (Vec<_>, Vec<_>) = rows.into_iter().partition(|it| it.key.starts_with(&orders));
        Ok(match (Order::read_all(&orders).next(), Account::read_all(&ledger).next()) {
            (Some(Ok(order)), Some((_, Ok(account)))) => account.balance() > order.worth(),
            _ => false,
        })
    }

    /// Adds the sales that were ended again after their archive, and returns those that nothing has been checked against.
    async fn check_late_endings(
        &mut self,
        days: BTreeSet<Name>,
        sales: &mut Examples<SaleName>,
    ) -> Result<BTreeMap<Name, Examples<SaleName>>, Error> {
        let (scope, mut unchecked) = (self.scope, BTreeMap::<_, Examples<_>>::new());
        for days in Vec::from_iter(days).chunks(STEP_TICKETS) {
            let keys = days.iter().map(|day| marker_of(scope, day).prefix).collect();
            let markers =
                self.console.read_all(Read { scope, keys, prefixes: Vec::new(), after: None }).await?;
            for (_, day) in markers.iter().filter_map(|marker| day_of_sales(scope, &marker.key)) {
                let prefix = Sample::day(scope, day.clone()).orders().prefix;
                let sieve = Sieve::KeyContains(Landmark::Ending.key_part().to_owned());
                let mut walker =
                    Walker::new(Search { scope, prefix, after: None, sieve, rows_max: SEARCH_ROWS_MAX });
                while !walker.is_done() {
                    let late = LateEndings::of(self.console, scope, &self.step(&mut walker).await?).await?;
                    for sale in late.ended_again {
                        if !sales.first.contains(&sale) {
                            sales.add(sale);
                        }
                    }
                    late.unchecked
                        .into_iter()
                        .for_each(|sale| unchecked.entry(day.clone()).or_default().add(sale));
                }
            }
        }
        Ok(unchecked)
    }

    /// Returns the sales on trust too, which their rights' rows cannot tell from those.
    async fn double_spends(&mut self) -> Result<(Examples<DoubleSpend>, BTreeMap<String, u64>), Error> {
        let (scope, mut found, mut sold_on_trust) =
            (self.scope, Examples::with_room(self.room), BTreeMap::new());
        let (prefix, sieve, rows_max) = (RIGHT_PREFIX.into(), Sieve::UsedTwice, READ_TARGETS_MAX);
        let mut walker = Walker::new(Search { scope, prefix, after: None, sieve, rows_max });
        while !walker.is_done() {
            let rights = self.step(&mut walker).await?;
            if rights.is_empty() {
                continue;
            }
            let mut notes = BTreeMap::new();
            for note_key in [Right::trusted_key, Right::released_key] {
                let keys = rights.iter().map(|keyed| note_key(&keyed.0)).collect();
                let read = Read { scope, keys, prefixes: Vec::new(), after: None };
                notes.extend(self.console.read_all(read).await?.into_iter().map(|it| (it.key, it.row)));
            }
            for (key, row) in rights.iter().map(|keyed| &**keyed) {
                let (Some(usage), note) = (&row.usage, notes.get(&Right::trusted_key(key))) else { continue };
                let on_trust = Right::used_on_trust(row, note);
                let sold =
                    note.and_then(|it| it.usage.as_ref()).map_or(0, |it| (&it.spent & &on_trust).len());
                if let Some(device) = key.get(..Right::DEVICE_PREFIX_BYTES).filter(|_| sold > 0) {
                    let sum: &mut u64 = sold_on_trust.entry(device.to_owned()).or_default();
                    *sum = sum.saturating_add(sold);
                }
                let released = notes.get(&Right::released_key(key));
                let twice = &(&usage.twice - &on_trust) - &Right::released_unsold(row, released);
                if !twice.is_empty() {
                    let right = Right::from_row(row).map(|(right, _)| right);
                    let is_handed_back = !(&twice & &usage.handed_back).is_empty();
                    let (units, is_written_off) = (twice.len(), usage.is_written_off());
                    let released = released.and_then(|row| row.usage.as_ref());
                    let is_released = released.is_some_and(|it| twice.is_subset(&it.handed_back));
                    let key = key.clone();
                    found.add(DoubleSpend { key, right, units, is_handed_back, is_released, is_written_off });
                }
            }
        }
        Ok((found, sold_on_trust))
    }

    async fn out_twice(&mut self) -> Result<Examples<OutTwice>, Error> {
        let (read_scope, mut found, mut can_name) = (self.scope, Examples::with_room(self.room), true);
        let read =
            Read { scope: read_scope, keys: Vec::new(), prefixes: vec![TWICE_PREFIX.into()], after: None };
        for entry in self.console.read_all(read).await? {
            if let Some(name) = entry.key.strip_prefix(TWICE_PREFIX)
                && let Some(Ok(units)) = entry.value().map(codec::decode::<Units>)
            {
                let (scope, item) = Slice::parse_name(name).unwrap_or((read_scope, name));
                let mut seats = Vec::new();
                if can_name && found.count < found.room {
                    // The alarm stands although the map is out of reach, and the others do not each wait for theirs.
                    let named = self.labels(name, &units).await;
                    (can_name, seats) = (named.is_ok(), named.unwrap_or_default());
                }
                found.add(OutTwice { scope, item: item.to_owned(), units: units.len(), seats });
            }
        }
        Ok(found)
    }

    /// The labels of the first of some units, if this scope keeps their item and that has seats.
    async fn labels(&self, name: &str, units: &Units) -> Result<Vec<String>, Error> {
        let mut places = vec![(self.scope, name)];
        if self.console.lines.topology().stock_scopes.contains(&self.scope) {
            // It has a map of its own only once seats have been added.
            places.extend(Slice::parse_name(name));
        }
        for (scope, name) in places {
            let read = Read { scope, keys: vec![SeatMap::key(name)], prefixes: Vec::new(), after: None };
            let entries = self.console.read_all(read).await?;
            if let Some(SeatMap(rows)) =
                entries.iter().find_map(|it| codec::decode(&it.row.decided()?.value).ok())
            {
                let seats = rows.into_iter().flatten().zip(0..).filter(|(_, unit)| units.contains(*unit));
                return Ok(seats.map(|(label, _)| label).take(SEATS_NAMED_MAX).collect());
            }
        }
        Ok(Vec::new())
    }

    async fn walk_to(&mut self, landmark: Landmark, visit: impl FnMut(KeyedRow)) -> Result<(), Error> {
        self.walk(landmark.book_prefix(), Sieve::KeyContains(landmark.key_part().to_owned()), visit).await
    }

    async fn walk(
        &mut self,
        prefix: &str,
        sieve: Sieve,
        mut visit: impl FnMut(KeyedRow),
    ) -> Result<(), Error> {
        let (scope, prefix) = (self.scope, prefix.to_owned());
        let mut walker = Walker::new(Search { scope, prefix, after: None, sieve, rows_max: SEARCH_ROWS_MAX });
        while !walker.is_done() {
            self.step(&mut walker).await?.into_iter().for_each(&mut visit);
        }
        Ok(())
    }

    async fn step(&mut self, walker: &mut Walker) -> Result<Vec<KeyedRow>, Error> {
        self.console.surveys.until_looked_at().await;
        let rows = walker.step(self.console).await?;
        if !walker.is_done() {
            self.steps += 1;
            sleep(STEP_PAUSE).await;
        }
        Ok(rows)
    }
}

impl Surveys {
    pub fn note_look(&self) {
        *lock(&self.looked_at) = Some(Instant::now());
        self.on_look.notify_waiters();
    }

    /// Does some work that somebody is waiting for, however long it takes.
    pub async fn looking_at<T>(&self, work: impl Future<Output = T>) -> T {
        let look = async {
            loop {
                self.note_look();
                sleep(ATTENTION_SPAN / 2).await;
            }
        };
        tokio::select! { never = look => never, outcome = work => outcome }
    }

    /// How long to rest after a pass that paused for so long.
    pub fn rest(&self, pauses: Duration) -> Duration {
        if self.pace.is_some() { PASS_REST_MIN } else { pauses }
    }

    pub fn is_looked_at(&self) -> bool {
        lock(&self.looked_at).is_some_and(|looked_at| looked_at.elapsed() <= ATTENTION_SPAN)
    }

    /// Waits until the next step of a pass is wanted, and can be afforded.
    pub async fn until_looked_at(&self) {
        OptionFuture::from(self.pace.as_ref().map(Pace::rest)).await;
        let next_look = self.on_look.notified();
        if !self.is_looked_at() {
            next_look.await;
        }
    }
}

impl<T> Examples<T> {
    pub fn with_room(room: usize) -> Self {
        Self { count: 0, first: Vec::new(), room }
    }

    pub fn add(&mut self, example: T) {
        self.count += 1;
        if self.first.len() < self.room {
            self.first.push(example);
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.first.extend(other.first);
        self.first.truncate(self.room);
    }
}

impl<T> Default for Examples<T> {
    fn default() -> Self {
        Self::with_room(EXAMPLES_MAX)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use seamline_core::{Incarnation, ServerId, ServerInfo, Topology};
    use seamline_link::{Authority, Dialer};

    use super::*;

    /// A console, and its one scope. Outside a runtime, whatever it asks of a server panics.
    pub fn doomed_console() -> (Arc<Console>, Scope) {
        let (root, info) =
            ("tour".parse().unwrap(), ServerInfo { address: "127.0.0.1:1".into(), region: String::new() });
        let topology = Topology {
            incarnation: Incarnation::FIRST,
            roles: Default::default(),
            revoked: Default::default(),
            distrust: Default::default(),
            sealed_scopes: Default::default(),
            stock_scopes: Default::default(),
            version: 1,
            root,
            servers: [(ServerId(1), info)].into(),
            scopes: [(root, vec![ServerId(1)])].into(),
        };
        (
            Console::new(Dialer::new(&Authority::generate().operator_credentials(), None).unwrap(), topology),
            root,
        )
    }

    #[test]
    fn a_search_outlives_its_panic() {
        let (console, scope) = doomed_console();
        console.surveys.note_look();
        console.clone().run_pass(scope).now_or_never().unwrap();
        assert!(lock(&console.surveys.scopes)[&scope].has_failed);
    }

    #[test]
    fn a_pass_that_panics_has_failed_and_is_no_longer_running() {
        let (mut survey, mut coverage) = (Survey::default(), Coverage::default());
        let scope = "north".parse().unwrap();
        assert!(survey.start_if_due());
        let found = outcome_of::<()>(async { panic!("a bug") }).now_or_never().unwrap();
        survey.finish(found, Instant::now(), Duration::ZERO);
        survey.last_found(scope, &mut coverage);
        assert_eq!((survey.is_running(), coverage.unserved), (false, vec![scope]));
    }
}
