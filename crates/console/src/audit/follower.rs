//! Auditing only what has changed.
//!
//! Each *round* asks a host of every scope for the rows that have changed since the last. A plain new sale has all its rows
//! among those. Any other is examined just as a whole pass examines it.
//!
//! But a change can also put an old sale in the wrong: a line may repeat its units, or a refund
//! may free them. No index leads from a unit to its sale, so the follower only tells whether that may have happened, from
//! its `accounts`. It then has a [`Doubt`], and a whole pass says who is to blame. So a wrong doubt costs time, and accuses nobody.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use seamline_core::rights::{CLOSED_PREFIX, Grant, Loan, OPEN_PREFIX, RIGHT_PREFIX};
use seamline_core::{Entry, Position, Row, Scope, Shape};
use seamline_server::{Changed, Changes, Finding, Inquiry};
use seamline_tickets::{Books, Listed, Order, SaleName, Sold, rows_around_line};
use tokio::task::{JoinHandle, yield_now};

use super::accounts::{Accounts, Endings};
use super::sources::cuts_of;
use super::stock::{Seller, values};
use super::{Audit, Auditor, Book, Folio, Sources, answers};
use crate::lines::lock;
use crate::{Console, Error};

/// Apps sell a few things with no stock limit. A forger can name any number.
const UNLISTED_MAX: usize = 4096;
/// A larger folio is left to the checks that take turns at decoding.
const PLAIN_BYTES_MAX: usize = 4096;
/// How much of its payments' keys, and of its orders, a round remembers. Beyond that, it has to look each up.
const REMEMBERED_BYTES_MAX: usize = 32 << 20;

/// Why what a whole pass found of the past may no longer be true.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// A sale that has changed has a flaw, or a gateway has given a second answer.
    Flaw,
    /// A unit may be named or used twice.
    Repeat,
    /// A ticket seller has spent units that no new line names.
    Unordered,
    /// A loan has closed, and its right has units left.
    Unspent,
    /// Sold units are free again, and no line is known to have ended with them.
    Freed,
    /// An item has been created under a name that lines have without its stock.
    Listed,
    /// Rows of orders or the ledger have been removed, or a host has forgotten whether any were.
    Removal,
    /// Units from before a restore have been sold or refunded. Only their sum can be checked.
    Restored,
    /// The cluster's scopes or roles have changed.
    Topology,
}

/// What whole passes and rounds note of the sales that they read, for later rounds to go by.
#[derive(Default)]
pub(crate) struct Traces {
    pub(super) endings: Endings,
    /// The rows of items that must not be in the catalog.
    unlisted: BTreeSet<(Scope, String)>,
    /// How often a round has emptied those. Every follower of the console must then have its doubt.
    clearings: u64,
}

/// Follows the books from one moment on. A whole pass that begins after that moment answers for all that came before.
pub struct Follower {
    console: Arc<Console>,
    topology_version: u64,
    /// [`Traces::clearings`], as of its last round.
    clearings: u64,
    /// For each scope, the last cut of one of its hosts that has been dealt with.
    cuts: BTreeMap<Scope, Position>,
    accounts: Option<Mutex<Accounts>>,
}

struct Round<'a> {
    auditor: Auditor<'a>,
    windows: BTreeMap<Scope, (Option<Position>, Position)>,
    accounts: &'a Mutex<Accounts>,
    doubts: Mutex<BTreeSet<Doubt>>,
    remembered_bytes: AtomicUsize,
}

/// What a round has read so far of one scope's new sales.
#[derive(Default)]
struct NewSales {
    payments: HashSet<String>,
    /// The lines of those that have only their own row, and no flaw in that.
    sound: HashMap<SaleName, Vec<Sold>>,
}

/// A step of a walk that its host is already working on.
type Step = (Changes, JoinHandle<Result<Finding, Error>>);

/// A changed row, and whether it has changed after the round's cut.
type Change = (Entry, bool);

impl Traces {
    pub(super) fn note_unlisted(&mut self, items: Vec<(Scope, String)>) {
        self.unlisted.extend(items.into_iter().take(UNLISTED_MAX - self.unlisted.len()));
    }
}

impl NewSales {
    /// Whether a folio of a gate list admits only whom one of these orders does.
    fn backs(&self, ticket: &Folio) -> bool {
        let is_backed = |listed: Listed| {
            let mut lines = self.sound.get(&listed.sale).into_iter().flatten();
            listed.check_against(lines.find(|sold| sold.line.id == listed.line.id)).is_ok()
        };
        ticket.bytes <= PLAIN_BYTES_MAX && Listed::read_all(&ticket.entries).into_iter().all(is_backed)
    }
}

impl Follower {
    /// Follows each scope from the latest cut of one of its hosts.
    pub async fn start(console: &Arc<Console>) -> Result<Self, Error> {
        let (roll_call, mut hosts) = (console.roll_call().await?, BTreeMap::new());
        for scope in roll_call.scopes() {
            hosts.insert(scope, *roll_call.hosts(scope)?.first().ok_or(Error::Unserved(scope))?);
        }
        let cuts = cuts_of(console, hosts, false).await?;
        let topology_version = roll_call.overview.placement.topology.version;
        let clearings = lock(&console.surveys.traces).clearings;
        Ok(Self { console: console.clone(), topology_version, clearings, cuts, accounts: None })
    }

    /// Goes through all that has changed since the last round. Some doubts come only in the round after their cause.
    ///
    /// It fails if a host that it reads from is lost, a scope is added, or it has fallen too far behind. Start another then.
    pub async fn round(self) -> Result<(Self, BTreeSet<Doubt>), Error> {
        self.round_into(&Mutex::default()).await
    }

    /// The same, and puts the flaws of the sales that have changed in `found`.
    pub(crate) async fn round_into(mut self, found: &Mutex<Audit>) -> Result<(Self, BTreeSet<Doubt>), Error> {
        let (console, mut windows) = (self.console.clone(), BTreeMap::new());
        let accounts = match self.accounts.take() {
            Some(accounts) => accounts,
            None => self.open_accounts().await?,
        };
        let topology = console.lines.topology();
        // Hosts write to get in step, so an idle cluster is left alone.
        let (hosts, in_step) =
            (self.cuts.iter().map(|(&scope, cut)| (scope, cut.lane.server)), !lock(&accounts).are_quiet());
        let cuts = cuts_of(&console, hosts.collect(), in_step).await?;
        for &scope in topology.scopes.keys() {
            let since = *self.cuts.get(&scope).ok_or(Error::Unserved(scope))?;
            windows.insert(scope, (Some(since), cuts[&scope]));
        }
        let round = Round::new(&console, found, windows, &accounts);
        round.auditor.try_in_each_scope(|scope| round.follow(scope)).await?;
        round.check_catalog().await?;
        let (fleet, mut doubts) = (console.fleet().await?, lock(&round.doubts).clone());
        let needs_orders = |device| fleet.get(device).is_none_or(|it| round.auditor.reach(it).is_some());
        doubts.extend(lock(&accounts).end_round(&lock(&console.surveys.traces).endings, needs_orders));
        doubts.extend((topology.version != self.topology_version).then_some(Doubt::Topology));
        let clearings = lock(&console.surveys.traces).clearings;
        doubts.extend((clearings != self.clearings).then_some(Doubt::Listed));
        let cuts = round.windows.iter().map(|(&scope, &(_, until))| (scope, until)).collect();
        drop(round);
        Ok((
            Self { console, topology_version: topology.version, clearings, cuts, accounts: Some(accounts) },
            doubts,
        ))
    }

    async fn open_accounts(&self) -> Result<Mutex<Accounts>, Error> {
        let (accounts, found) = Default::default();
        let windows = self.cuts.iter().map(|(&scope, &cut)| (scope, (None, cut))).collect();
        let round = Round::new(&self.console, &found, windows, &accounts);
        round.auditor.try_in_each_scope(|home| round.open_accounts(home)).await?;
        drop(round);
        Ok(accounts)
    }
}

impl<'a> Round<'a> {
    fn new(
        console: &'a Arc<Console>,
        found: &'a Mutex<Audit>,
        windows: BTreeMap<Scope, (Option<Position>, Position)>,
        accounts: &'a Mutex<Accounts>,
    ) -> Self {
        let auditor = Auditor { needs_attention: false, ..Auditor::new(console, found) };
        Self { auditor, windows, accounts, doubts: Mutex::default(), remembered_bytes: 0.into() }
    }

    async fn open_accounts(&self, home: Scope) -> Result<(), Error> {
        let mut walk = self.walk(Shape::new(home, RIGHT_PREFIX));
        while let Some(rights) = self.step(&mut walk).await? {
            let mut accounts = lock(self.accounts);
            for (Entry { row, .. }, is_late) in rights {
                if is_late { accounts.open_late(home, &row) } else { accounts.open(home, &row) }
            }
        }
        Ok(())
    }

    async fn follow(&self, scope: Scope) -> Result<(), Error> {
        let [orders, _, ledger, gates] = Books { site: scope, day: None }.all();
        let mut walk = self.walk(Shape::new(scope, RIGHT_PREFIX));
        while let Some(rights) = self.step(&mut walk).await? {
            rights.into_iter().for_each(|right| self.take_right(right));
        }
        let (mut new, mut walk) = (NewSales::default(), self.walk(ledger));
        while let Some(payments) = self.step(&mut walk).await? {
            for (Entry { key, row, .. }, _) in payments {
                if !row.is_written() {
                    self.doubt(Some(Doubt::Removal));
                } else if self.has_room(key.len()) {
                    new.payments.insert(key);
                }
            }
        }
        walk = self.walk(orders);
        while let Some(rows) = self.step(&mut walk).await? {
            self.take_orders(rows, walk.is_some(), &mut new).await?;
        }
        walk = self.walk(gates);
        while let Some(rows) = self.step(&mut walk).await? {
            let mut folios = self.folios(rows, walk.is_some()).await?;
            folios.retain(|folio| !new.backs(folio));
            self.judge(Book::Gate, folios).await?;
        }
        for prefix in [OPEN_PREFIX, CLOSED_PREFIX] {
            walk = self.walk(Shape::new(scope, prefix));
            while let Some(loans) = self.step(&mut walk).await? {
                self.take_loans(&loans, prefix == CLOSED_PREFIX).await?;
            }
        }
        walk = self.walk(Shape::new(scope, answers::PREFIX));
        while let Some(rows) = self.step(&mut walk).await? {
            self.doubt(
                rows.iter().any(|(entry, _)| answers::has_two_answers(&entry.row)).then_some(Doubt::Flaw),
            );
        }
        Ok(())
    }

    async fn take_orders(
        &self,
        mut rows: Vec<Change>,
        goes_on: bool,
        new: &mut NewSales,
    ) -> Result<(), Error> {
        let has_gone =
            |entry: &Entry| !entry.row.is_written() && rows_around_line(entry.scope, &entry.key).is_some();
        self.doubt(rows.iter().any(|(entry, _)| has_gone(entry)).then_some(Doubt::Removal));
        // Each line must be noted once, and the next round has these again.
        rows.retain(|(_, is_late)| !is_late);
        let new_keys = HashSet::<_>::from_iter(rows.iter().map(|(entry, _)| entry.key.clone()));
        let (folios, fleet) = (self.folios(rows, goes_on).await?, self.auditor.console.fleet().await?);
        let (mut others, mut tickets) = (Vec::new(), Vec::new());
        for folio in folios {
            let is_plain = folio.entries.len() == 1 && folio.bytes <= PLAIN_BYTES_MAX;
            let mut is_sound =
                is_plain && folio.payment().is_some_and(|((_, key), _)| new.payments.contains(&key));
            let lines = if folio.is_oversized() { Vec::new() } else { Sold::read_all(&folio.entries) };
            for sold in &lines {
                let (seller, is_new) = (Seller::of(sold, &fleet), is_plain || new_keys.contains(&sold.key()));
                is_sound &= sold.is_well_formed() && self.auditor.catalog_places(sold).is_empty();
                for spend in &sold.line.detail.spends {
                    let mut accounts = lock(self.accounts);
                    is_sound &= seller.may_hold(&spend.grant) && accounts.shows(spend);
                    self.doubt(is_new.then(|| accounts.note_line(seller.home, spend)).flatten());
                    self.doubt_if_restored(&spend.grant);
                }
            }
            if let Some(Sold { sale, .. }) = lines.first().filter(|_| is_sound) {
                let sale = self.has_room(folio.bytes).then(|| sale.clone());
                new.sound.extend(sale.map(|sale| (sale, lines)));
                continue;
            }
            // A line that has ended here must have ended at the gates too.
            for order in Order::read_all(&folio.entries).flatten().filter(|_| folio.entries.len() > 1) {
                let lists = order.gate_lists().into_iter().map(|list| list.shape());
                tickets.extend(lists.map(|it| Shape::new(it.scope, format!("{}{}/", it.prefix, order.sale))));
            }
            others.push(folio);
        }
        self.judge(Book::Orders, others).await?;
        let mut folios = Vec::new();
        self.auditor.read_folios(&self.sources(), tickets, |folio| folios.push(folio)).await?;
        self.judge(Book::Gate, folios).await
    }

    /// The folios that some changed rows are in. All of a sale's rows come after its own. So if that is new, so are they.
    async fn folios(&self, rows: Vec<Change>, goes_on: bool) -> Result<Vec<Folio>, Error> {
        let mut folios = Vec::new();
        let written = rows.into_iter().filter(|(entry, is_late)| entry.row.is_written() && !is_late);
        written.for_each(|(entry, _)| Folio::file(&mut folios, entry));
        let cut_short = folios.pop_if(|_| goes_on);
        let old = folios.extract_if(.., |folio| folio.entries[0].key != folio.shape.prefix);
        let shapes = old.chain(cut_short).map(|folio| folio.shape).collect();
        self.auditor.read_folios(&self.sources(), shapes, |folio| folios.push(folio)).await?;
        Ok(folios)
    }

    async fn judge(&self, book: Book, folios: Vec<Folio>) -> Result<(), Error> {
        let suspects = self.auditor.examine(&self.sources(), book, folios).await?;
        let suspects = Vec::from_iter(suspects.into_iter().map(|(folio, _)| folio.shape));
        for suspects in Vec::from_iter(suspects.chunk_by(|one, next| one.scope == next.scope).map(Vec::from))
        {
            self.doubt(self.auditor.confirm(book, suspects).await?.then_some(Doubt::Flaw));
        }
        Ok(())
    }

    fn take_right(&self, (Entry { scope, key, row }, is_late): Change) {
        if let Some(grant) = Grant::of_right_key(&key) {
            self.doubt_if_restored(&grant);
            self.doubt(lock(self.accounts).note_right(scope, &grant, &row, is_late));
        }
    }

    async fn take_loans(&self, rows: &[Change], are_closed: bool) -> Result<(), Error> {
        let loans = Vec::from_iter(rows.iter().flat_map(|(entry, _)| values::<Loan>(Some(&entry.row))));
        let right_of = |loan: &Loan| (loan.out != loan.granted).then(|| (loan.home, loan.grant.right_key()));
        let rights =
            self.auditor.read_rows_from(&self.sources(), loans.iter().filter_map(right_of).collect()).await?;
        for loan in &loans {
            let usage = right_of(loan).and_then(|right| rights.get(&right)?.usage.as_ref());
            let freed = usage.map(|usage| &usage.spent - &loan.out).unwrap_or_default();
            self.doubt_if_restored(&loan.grant);
            if are_closed || !freed.is_empty() {
                lock(self.accounts).note_loan(loan.home, &loan.grant, freed, are_closed);
            }
        }
        Ok(())
    }

    async fn check_catalog(&self) -> Result<(), Error> {
        let traces = &self.auditor.console.surveys.traces;
        let unlisted = Vec::from_iter(lock(traces).unlisted.iter().cloned());
        let are_too_many = unlisted.len() == UNLISTED_MAX;
        if are_too_many
            || self.auditor.read_rows_from(&self.sources(), unlisted).await?.values().any(Row::is_written)
        {
            // The whole pass notes them again.
            let mut traces = lock(traces);
            traces.unlisted.clear();
            traces.clearings += 1;
        }
        Ok(())
    }

    /// The hosts whose changes are read, so that a sale's other rows are not sought on one that is behind.
    fn sources(&self) -> Sources<'a> {
        let hosts = self.windows.iter().map(|(&scope, (_, until))| (scope, until.lane.server));
        Sources::of(self.auditor.console, hosts.collect())
    }

    fn walk(&self, shape: Shape) -> Option<Step> {
        let &(since, until) = self.windows.get(&shape.scope)?;
        Some(self.ask(Changes { shape, after: None, since, until }))
    }

    fn ask(&self, changes: Changes) -> Step {
        let (console, host, inquiry) =
            (self.auditor.console.clone(), changes.until.lane.server, Inquiry::Changes(changes.clone()));
        (changes, tokio::spawn(async move { console.lines.inquire(host, inquiry).await }))
    }

    /// The next rows of a walk, which is taken once it has ended.
    async fn step(&self, walk: &mut Option<Step>) -> Result<Option<Vec<Change>>, Error> {
        let Some((changes, answer)) = walk.take() else { return Ok(None) };
        let scope = changes.shape.scope;
        let finding = answer.await.map_err(|_| Error::Unserved(scope))??;
        let Finding::Changes(Changed { rows, stopped_at, has_lost_removals }) = finding else {
            return Err(Error::Unserved(scope));
        };
        if lock(self.accounts).is_full() {
            return Err(Error::Changing(scope));
        }
        self.doubt(has_lost_removals.then_some(Doubt::Removal));
        *walk = stopped_at.map(|after| self.ask(Changes { after: Some(after), ..changes }));
        // So that the question leaves before these rows are examined.
        yield_now().await;
        self.auditor.give_way().await;
        let rows = rows.into_iter().map(|(keyed, is_late)| (Arc::unwrap_or_clone(keyed), is_late));
        Ok(Some(rows.map(|((key, row), is_late)| (Entry { scope, key, row }, is_late)).collect()))
    }

    fn has_room(&self, bytes: usize) -> bool {
        self.remembered_bytes.fetch_add(bytes, Ordering::Relaxed) < REMEMBERED_BYTES_MAX
    }

    fn doubt(&self, doubt: Option<Doubt>) {
        lock(&self.doubts).extend(doubt);
    }

    fn doubt_if_restored(&self, grant: &Grant) {
        self.doubt(self.auditor.is_from_before_a_restore(grant).then_some(Doubt::Restored));
    }
}
