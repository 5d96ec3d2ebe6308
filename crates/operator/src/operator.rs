//! The operator's line to the cluster: to whichever server answers, with the cluster's authority.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::TryFutureExt;
use futures::future::{join_all, select_ok};
use seamline_console::Console;
use seamline_core::erasure::{Erasure, RECORD_PREFIX};
use seamline_core::protocol::{Page, Read, ReadError};
use seamline_core::receipts::{Shortfall, Whose};
use seamline_core::{DeviceId, Dot, Entry, Format, Position, Row, Scope, ServerId, ServerInfo, Topology};
use seamline_link::{Activity, AddressBook, Dialer, LinkError, Proxy, Receiver, Sender};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{
    AccessOrder, AccessRefusal, DeviceAnswer, DeviceCall, DeviceRefusal, Finding, Inquiry, OperatorChange,
    Order, OrderRefusal, Overview, Progress, Verdict,
};
use tokio::time::sleep;

use crate::Reporter;
use crate::config::ClusterDirectory;
use crate::lists::ERASURES;
use crate::view;

pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a call waits while nothing arrives, at first. On a thin link one packet can take longer, so it doubles whenever
/// every server seems silent.
const SILENCE_MIN: Duration = Duration::from_secs(3);
const SILENCE_MAX: Duration = Duration::from_secs(12);
/// On a thin link one answer can outlast all patience, and the first is seldom the last word.
const ASKS_MIN: usize = 3;
/// How long a command goes on when no server is serving, or none gets its order agreed.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// How long a command looks for a server that knows all that the directory does.
const CURRENT_PATIENCE: Duration = Duration::from_secs(5);
const STALE_ERASURES: &str =
    "the file `erasures` is not up to date, so a restore may bring erased details back";
/// A server may have logged a change before it stopped serving, and then passes it on when its peers are back.
pub const UNCONFIRMED: &str =
    "the change is not confirmed, but may still take effect, so run this again once the servers are back";
/// A refusal may rest on a report that is a moment old, such as that of a server which has only just started.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(2);
const ELECTION_PATIENCE: Duration = Duration::from_secs(10);
/// Of the servers that answer, one that can get nothing agreed is taken only if it is this much the quickest.
const LEADERLESS_HANDICAP: Duration = Duration::from_secs(1);

/// A server's reason for refusing an operator's certificate a call, which it has then not carried out.
#[derive(Debug, Clone)]
pub struct Denied(String);

impl std::fmt::Display for Denied {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Denied {}

/// Says that a change may yet take effect, unless it was refused.
fn unconfirmed(error: anyhow::Error) -> anyhow::Error {
    if error.is::<DeviceRefusal>() || error.is::<Denied>() { error } else { error.context(UNCONFIRMED) }
}

pub struct Operator<'a> {
    switchboard: Switchboard<'a>,
    overview: Overview,
    /// What was last said of the progress.
    shown: String,
    /// The name under which servers take a census for this command.
    census: u64,
}

/// Where to look for devices.
#[derive(Default)]
pub struct Homes {
    pub served: Vec<Scope>,
    pub unserved: Vec<Scope>,
}

impl Homes {
    /// Call it if a device had nothing in those that are served, since that proves nothing while it may be of another.
    pub fn ensure_complete(&self, device: DeviceId) -> Result<()> {
        let Some(home) = self.unserved.first() else { return Ok(()) };
        bail!(
            "nothing was done: device {device} may be of {home}, and no host of that is serving. Start one, and run this again"
        )
    }
}

/// Finds a server that is serving, and stays with it for as long as it is.
struct Switchboard<'a> {
    directory: &'a ClusterDirectory<'a>,
    reporter: &'a dyn Reporter,
    dialer: Dialer,
    /// The latest one known, which is also what the directory's configuration says, unless that has lost orders.
    topology: Topology,
    /// What the server must have.
    scope: Scope,
    /// The cuts that the server's must include, since they have every receipt.
    cuts: Vec<Position>,
    line: Option<Line>,
    /// From when a server may do that knows less than the directory. What it lacks may have died with the root's voters, or
    /// have been rolled back with every disk.
    settles_at: Instant,
    is_rescue: bool,
    /// Whether the command changes nothing, and so need not fail if the directory cannot be brought up to date.
    only_reads: bool,
    /// When this try began. On a thin link its first answer may come after `settles_at`, with a better one close behind it.
    tried_at: Instant,
    /// Of all its calls together. They share the operator's link, so none is late while another's answer is arriving.
    activity: Activity,
    silence_max: Duration,
}

struct Line {
    server: ServerId,
    orders: Sender<OperatorCall>,
    answers: Receiver<OperatorAnswer>,
    /// How many of the switchboard's cuts the server is known to have.
    cuts_included: usize,
}

impl<'a> Operator<'a> {
    /// `is_rescue` is for the commands that must work with whatever servers are left.
    pub async fn open(
        directory: &'a ClusterDirectory<'a>,
        proxy: Option<Proxy>,
        is_rescue: bool,
        reporter: &'a dyn Reporter,
    ) -> Result<Self> {
        Self::open_with(directory, proxy, is_rescue, false, reporter).await
    }

    /// The same for a command that changes nothing, and so works with a directory that cannot be written.
    pub async fn open_to_read(
        directory: &'a ClusterDirectory<'a>,
        proxy: Option<Proxy>,
        is_rescue: bool,
        reporter: &'a dyn Reporter,
    ) -> Result<Self> {
        Self::open_with(directory, proxy, is_rescue, true, reporter).await
    }

    async fn open_with(
        directory: &'a ClusterDirectory<'a>,
        proxy: Option<Proxy>,
        is_rescue: bool,
        only_reads: bool,
        reporter: &'a dyn Reporter,
    ) -> Result<Self> {
        // A server picks its cluster's format if that is named. So one whose cluster is too old for these commands is refused.
        let dialer = directory.dialer(proxy)?.at_most(Format::LATEST);
        let topology = directory.topology()?;
        let settles_at = Instant::now() + CURRENT_PATIENCE;
        let mut switchboard = Switchboard {
            directory,
            reporter,
            dialer,
            scope: topology.root,
            topology,
            cuts: Vec::new(),
            line: None,
            settles_at,
            is_rescue,
            only_reads,
            tried_at: Instant::now(),
            activity: Activity::default(),
            silence_max: SILENCE_MIN,
        };
        let (_, overview) = switchboard.ask(&Order::Show).await?;
        if overview.placement.topology.version < switchboard.topology.version {
            warn!(reporter, "No server in reach has the last changes that were made from this directory.");
        }
        let operator = Self { switchboard, overview, shown: String::new(), census: rand::random() };
        // No command fails or waits long for this. If the server cannot tell, the next command tries again.
        if let Ok(erasures) = operator.erasures(CURRENT_PATIENCE).await
            && let Err(error) = ERASURES.add(operator.directory(), &erasures)
        {
            warn!(reporter, "Beware: {STALE_ERASURES}: {error:#}.");
        }
        Ok(operator)
    }

    /// Brings the directory's list of erasures up to date, from whichever host of the root serves.
    pub async fn note_erasures(&mut self) -> Result<()> {
        let started = Instant::now();
        let mut erasures = self.erasures(PATIENCE).await;
        while erasures.is_err() && started.elapsed() < PATIENCE {
            sleep(POLL_INTERVAL).await;
            self.turn_to_host_of(self.overview.placement.topology.root);
            self.refresh().await.context(STALE_ERASURES)?;
            erasures = self.erasures(PATIENCE).await;
        }
        erasures.and_then(|erasures| ERASURES.add(self.directory(), &erasures)).context(STALE_ERASURES)
    }

    async fn erasures(&self, patience: Duration) -> Result<Vec<Erasure>> {
        let line = self.switchboard.line.as_ref().context("no server answers")?;
        tokio::time::timeout(patience, recorded_at(self, line.server)).await?
    }

    pub fn reporter(&self) -> &'a dyn Reporter {
        self.switchboard.reporter
    }

    pub fn say(&self, text: std::fmt::Arguments<'_>) {
        self.reporter().say(text);
    }

    pub fn warn(&self, text: std::fmt::Arguments<'_>) {
        self.reporter().warn(text);
    }

    pub fn overview(&self) -> &Overview {
        &self.overview
    }

    /// The cluster's format, as the server that last answered has it.
    pub fn format(&self) -> Format {
        self.switchboard.line.as_ref().map_or(Format::SPOKEN_MIN, |line| line.orders.format())
    }

    /// Asks again how the cluster looks.
    pub async fn refresh(&mut self) -> Result<()> {
        (_, self.overview) = self.switchboard.ask(&Order::Show).await?;
        Ok(())
    }

    pub fn directory(&self) -> &ClusterDirectory<'_> {
        self.switchboard.directory
    }

    /// Has the directory forget the changes that the cluster has lost.
    pub async fn rewind_directory(&mut self) -> Result<()> {
        let addresses = self.switchboard.learn(&self.overview).await?;
        self.directory().update(&self.overview.placement, &addresses)
    }

    /// A view of the same cluster, over lines of its own.
    pub fn console(&self) -> Arc<Console> {
        Console::new(self.switchboard.dialer.clone(), self.switchboard.topology.clone())
    }

    /// Makes no more lines of an earlier format.
    pub fn insist_on(&mut self, format: Format) {
        self.switchboard.dialer = self.switchboard.dialer.at_least(format);
    }

    /// Makes one call to one server, which need not be a member.
    pub async fn ask_once(
        &self,
        server: ServerId,
        address: &str,
        call: &OperatorCall,
    ) -> Result<OperatorAnswer> {
        let mut line = self.switchboard.dial(server, address).await?;
        line.ask(call, self.switchboard.silence_max).await
    }

    /// Makes one call to each member that is present. Those that do not answer are left out.
    pub async fn ask_present_members(&self, call: &OperatorCall) -> BTreeMap<ServerId, OperatorAnswer> {
        let Overview { placement, present, .. } = &self.overview;
        let members = placement.topology.servers.iter().filter(|(id, _)| present.contains_key(id));
        let calls = members.map(|(&member, info)| async move {
            Some((member, self.ask_once(member, &info.address, call).await.ok()?))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Gives all further orders to a server that has a scope.
    pub fn turn_to_host_of(&mut self, scope: Scope) {
        self.switchboard.scope = scope;
        self.switchboard.line.take_if(|line| !self.overview.answers_for(line.server, scope));
    }

    /// Has every later answer come from a cut with all that had a receipt when the command began. The inner error says why
    /// that cannot be, and what is not found may then still exist.
    pub async fn hear_all_receipts(&mut self, whose: Whose) -> Result<Result<(), ReadError>> {
        let call = OperatorCall::Inquiry(Inquiry::Receipts(self.census, whose));
        let started = Instant::now();
        for asks in 1.. {
            self.refresh().await?;
            let Switchboard { line, cuts, silence_max, .. } = &mut self.switchboard;
            match line.as_mut().expect("an answer leaves its line open").ask(&call, *silence_max).await {
                Ok(OperatorAnswer::Inquiry(Finding::Receipts(Some(outcome)))) => {
                    let news = outcome.as_ref().ok().filter(|cut| !cuts.contains(cut));
                    cuts.extend(news);
                    return Ok(outcome.map(drop).map_err(ReadError::Unheard));
                }
                Ok(_) => sleep(POLL_INTERVAL).await,
                Err(_) => *line = None,
            }
            ensure!(
                started.elapsed() < 2 * PATIENCE || asks < ASKS_MIN,
                "no server has said whether it has every receipt: run this again"
            );
        }
        Ok(Ok(()))
    }

    /// The same for a step that a recovery may be waiting for. While one is open, it gets only all that servers have.
    pub async fn hear_all_servers(&mut self, whose: Whose) -> Result<Result<(), ReadError>> {
        let started = Instant::now();
        loop {
            let outcome = self.hear_all_receipts(whose).await?;
            if outcome != Err(ReadError::Unheard(Shortfall::Recovering)) {
                return Ok(outcome);
            }
            let Switchboard { line, cuts, silence_max, .. } = &mut self.switchboard;
            let call = OperatorCall::Inquiry(Inquiry::Cut(Vec::new()));
            let answer =
                line.as_mut().expect("an answer leaves its line open").ask(&call, *silence_max).await;
            if let Ok(OperatorAnswer::Inquiry(Finding::Cut { at: Some(cut), .. })) = answer {
                cuts.extend((!cuts.contains(&cut)).then_some(cut));
                return Ok(Ok(()));
            }
            *line = None;
            ensure!(started.elapsed() < PATIENCE, "no server has named its cut: run this again");
        }
    }

    /// The name under which servers take a census for this command.
    pub fn census(&self) -> u64 {
        self.census
    }

    /// Asks a host about the devices of one home.
    pub async fn ask_home(&mut self, home: Scope, call: DeviceCall) -> Result<DeviceAnswer> {
        let started = Instant::now();
        loop {
            self.turn_to_host_of(home);
            (_, self.overview) = self.switchboard.ask(&Order::Show).await?;
            let line = self.switchboard.line.as_mut().expect("an answer leaves its line open");
            match line.ask(&OperatorCall::Devices(home, call.clone()), self.switchboard.silence_max).await? {
                // It has only just stopped serving. Once its overview says so, another host is asked.
                OperatorAnswer::Devices(DeviceAnswer::Refused(DeviceRefusal::NotAHost(_)))
                    if started.elapsed() < PATIENCE =>
                {
                    sleep(POLL_INTERVAL).await;
                }
                OperatorAnswer::Devices(DeviceAnswer::Refused(refusal)) => return Err(refusal.into()),
                OperatorAnswer::Devices(answer) => return Ok(answer),
                _ => bail!("server {} did not answer the call", line.server),
            }
        }
    }

    /// The same for a call that changes something.
    pub async fn tell_home(&mut self, home: Scope, call: DeviceCall) -> Result<DeviceAnswer> {
        self.ask_home(home, call).await.map_err(unconfirmed)
    }

    /// Asks about the devices of every home that has a host to answer. It says which are left out.
    pub async fn ask_every_home(&mut self, call: DeviceCall) -> Result<(Vec<DeviceAnswer>, Homes)> {
        let (mut answers, mut homes) = (Vec::new(), Homes::default());
        let topology = self.overview.placement.topology.clone();
        for home in topology.scopes.keys().copied().filter(|it| !topology.stock_scopes.contains(it)) {
            if self.reach(home).await? {
                answers.push(self.ask_home(home, call.clone()).await?);
                homes.served.push(home);
            } else {
                warn!(self, "No host of {home} is serving, so its devices are left out.");
                homes.unserved.push(home);
            }
        }
        Ok((answers, homes))
    }

    /// Whether it gets a line to a host of a scope. One that was cut off a moment ago is still present in the overview.
    pub async fn reach(&mut self, scope: Scope) -> Result<bool> {
        let started = Instant::now();
        while self.overview.present.keys().any(|&it| self.overview.serves(it, scope)) {
            self.turn_to_host_of(scope);
            if self.switchboard.try_to_ask(&Order::Show).await.is_ok() {
                return Ok(true);
            }
            sleep(POLL_INTERVAL).await;
            self.turn_to_host_of(self.overview.placement.topology.root);
            self.refresh().await?;
            if started.elapsed() > PATIENCE {
                break;
            }
        }
        Ok(false)
    }

    /// Repeats a call that releases rights, from where each answer says, until all are handed back.
    pub async fn until_released(
        &mut self,
        home: Scope,
        call: impl Fn(Option<String>) -> DeviceCall,
    ) -> Result<()> {
        let mut after = None;
        loop {
            match self.tell_home(home, call(after.clone())).await? {
                DeviceAnswer::Release(Progress::Agreed, _) => return Ok(()),
                DeviceAnswer::Release(_, next) if next != after => after = next,
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Has a run's quarantined groups merged, up to this one. Where a region can be lost, the root's seam must first agree.
    pub async fn until_accepted(&mut self, home: Scope, through: Dot) -> Result<()> {
        let mut led_at = Instant::now();
        while self.tell_home(home, DeviceCall::Accept(through)).await?
            != DeviceAnswer::Accept(Progress::Agreed)
        {
            self.refresh().await?;
            let topology = &self.overview.placement.topology;
            let needs_root = self.format() >= Format::V37 && topology.outlives_any_region();
            if !needs_root || self.overview.leader(topology.root).is_some() {
                led_at = Instant::now();
            }
            ensure!(
                led_at.elapsed() < ELECTION_PATIENCE,
                "the other regions must hear of this first, and the seam of {} has no leader in reach: try again once it has",
                topology.root
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// A row, as a host of its scope has it now.
    pub async fn read_row(&mut self, scope: Scope, key: &str) -> Result<Row> {
        let page = self
            .read_page(Read { scope, keys: vec![key.to_owned()], prefixes: Vec::new(), after: None })
            .await?;
        Ok(page.rows.first().map(|keyed| keyed.1.clone()).unwrap_or_default())
    }

    /// One page of a read, as a host of its scope has it now.
    pub async fn read_page(&mut self, read: Read) -> Result<Page> {
        self.turn_to_host_of(read.scope);
        self.refresh().await?;
        let line = self.switchboard.line.as_mut().expect("an answer leaves its line open");
        match line.ask(&OperatorCall::Inquiry(Inquiry::Read(read)), self.switchboard.silence_max).await? {
            OperatorAnswer::Inquiry(Finding::Recovering) => {
                Err(ReadError::Unavailable(self.switchboard.scope).into())
            }
            OperatorAnswer::Inquiry(Finding::Page(page)) => Ok(page),
            _ => bail!("server {} did not show the row: try again", line.server),
        }
    }

    /// Every page of a read. They may be of different cuts.
    pub async fn read_all(&mut self, mut read: Read) -> Result<Vec<Entry>> {
        let (scope, mut entries) = (read.scope, Vec::new());
        loop {
            let page = self.read_page(read.clone()).await?;
            entries.extend(page.rows.iter().map(|it| Entry { scope, key: it.0.clone(), row: it.1.clone() }));
            read.go_on(page.stopped_at);
            if read.after.is_none() {
                return Ok(entries);
            }
        }
    }

    /// Has every version of a register removed, some thousands at a time.
    pub async fn until_removed(&mut self, scope: Scope, key: &str) -> Result<()> {
        let call = DeviceCall::RemoveRow(key.to_owned());
        let change = OperatorChange::Made(format!("seamline cluster remove-row {scope} {key}"));
        let answer = DeviceAnswer::RemoveRow(Progress::Agreed);
        self.noting(change, async |it| it.until_answered(scope, &call, &answer).await).await
    }

    /// Makes a change between its two lines in the directory's [list](crate::changes).
    pub async fn noting(
        &mut self,
        change: OperatorChange,
        work: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let incarnation = self.overview.placement.topology.incarnation;
        self.directory().note_change(&change, incarnation, None)?;
        let outcome = work(self).await;
        let call = OperatorCall::Inquiry(Inquiry::Cut(Vec::new()));
        if let Some(line) = &mut self.switchboard.line
            && let Ok(OperatorAnswer::Inquiry(Finding::Cut { at, .. })) =
                line.ask(&call, self.switchboard.silence_max).await
        {
            self.directory().note_change(&change, incarnation, at)?;
        }
        outcome
    }

    /// Repeats a call to a scope's hosts until it has this answer.
    pub async fn until_answered(
        &mut self,
        scope: Scope,
        call: &DeviceCall,
        answer: &DeviceAnswer,
    ) -> Result<()> {
        while self.tell_home(scope, call.clone()).await? != *answer {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Fails unless the server that takes the orders hears most members. One of an earlier build would force a seam with fewer.
    pub async fn ensure_majority(&mut self) -> Result<()> {
        let started = Instant::now();
        loop {
            self.refresh().await?;
            match self.overview.check_majority() {
                Err(_) if started.elapsed() < REFUSAL_PATIENCE => sleep(POLL_INTERVAL).await,
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Repeats an order until the cluster has agreed it.
    pub async fn until_agreed(&mut self, order: &Order) -> Result<()> {
        self.until_agreed_if(order, |_| Ok(())).await
    }

    /// The same, for as long as each overview passes a check.
    pub async fn until_agreed_if(
        &mut self,
        order: &Order,
        check: impl Fn(&Overview) -> Result<()>,
    ) -> Result<()> {
        let started = Instant::now();
        let mut asks = 0;
        loop {
            while let Err(refusal) = check(&self.overview) {
                ensure!(started.elapsed() <= REFUSAL_PATIENCE, refusal);
                sleep(POLL_INTERVAL).await;
                self.refresh().await?;
            }
            asks += 1;
            let verdict;
            (verdict, self.overview) =
                self.switchboard.ask(&self.sealed(order)?).await.map_err(unconfirmed)?;
            let is_stale = verdict == Err(OrderRefusal::Access(AccessRefusal::StaleSeal));
            match if is_stale { Ok(Progress::Submitted) } else { verdict } {
                Ok(Progress::Agreed) => return Ok(()),
                Err(refusal) if started.elapsed() > REFUSAL_PATIENCE => return Err(refusal.into()),
                _ if started.elapsed() > PATIENCE && asks >= ASKS_MIN => {
                    let root = view::scope_state(&self.overview, self.overview.placement.topology.root);
                    bail!(
                        "the change has not been agreed, and the cluster does not keep it for later. Run this again once the \
                         root's seam has a leader: that does no harm if the change got through after all. The root's seam: {root}"
                    );
                }
                _ => sleep(POLL_INTERVAL).await,
            }
            // This server may be on the wrong side of a partition. But only one server should force a seam,
            // and a vouch needs no leader.
            if !sees_the_roots_leader(&self.overview)
                && !matches!(order, Order::ForceSeam(..) | Order::Vouch(..))
            {
                self.switchboard.line = None;
            }
        }
    }

    /// The same order, with a seal for the scope or each edition that it would make now.
    fn sealed(&self, order: &Order) -> Result<Order> {
        let authority = || self.switchboard.directory.authority();
        Ok(match order {
            Order::Access(AccessOrder::SetRoles(roles)) => {
                let (authority, id) = (authority()?, self.overview.placement.topology.next_edition());
                let editions = roles.iter().map(|(role, permissions)| authority.seal(*role, id, permissions));
                Order::Access(AccessOrder::SetSealedRoles(editions.collect()))
            }
            Order::AddScope(scope, hosts) | Order::AddStockScope(scope, hosts) => {
                let is_for_stock = matches!(order, Order::AddStockScope(..));
                Order::AddSealedScope(authority()?.seal_scope(*scope, is_for_stock), hosts.clone())
            }
            other => other.clone(),
        })
    }

    /// Waits for an agreed order to be carried out, and says meanwhile what it is waiting for.
    pub async fn until_done(&mut self, order: &Order) -> Result<()> {
        while !order.is_done(&self.overview) {
            ensure!(
                !order.is_called_off(&self.overview),
                "the change was called off, or lost in a force, before it was done: see `seamline cluster show`"
            );
            let progress = view::progress(&self.overview, order);
            if progress != self.shown {
                say!(self, "{progress}");
                self.shown = progress;
            }
            sleep(POLL_INTERVAL).await;
            (_, self.overview) = self.switchboard.ask(&Order::Show).await?;
        }
        Ok(())
    }
}

impl Line {
    async fn ask(&mut self, call: &OperatorCall, silence_max: Duration) -> Result<OperatorAnswer> {
        match self.orders.ask(call, &mut self.answers, silence_max).await? {
            OperatorAnswer::Denied(reason) => Err(Denied(reason).into()),
            answer => Ok(answer),
        }
    }
}

impl Switchboard<'_> {
    async fn ask(&mut self, order: &Order) -> Result<(Verdict, Overview)> {
        let started = Instant::now();
        let mut tries = 0;
        loop {
            tries += 1;
            match self.try_to_ask(order).await {
                Ok((verdict, overview)) => {
                    if overview.placement.topology.version > self.topology.version {
                        let addresses = self.learn(&overview).await?;
                        if !self.directory.has_orders_lost_by(&overview.placement)?
                            && let Err(error) = self.directory.update(&overview.placement, &addresses)
                        {
                            ensure!(self.only_reads, error);
                            warn!(
                                self.reporter,
                                "The cluster has changed, and its directory stays out of date: {error:#}."
                            );
                        }
                    }
                    return Ok((verdict, overview));
                }
                Err(error) if matches!(error.downcast_ref(), Some(LinkError::Untrusted(_))) => {
                    let file =
                        if self.directory.authority_path().exists() { "authority" } else { "operator" };
                    return Err(error.context(format!("{file}.pem is not this cluster's")));
                }
                Err(error) if error.is::<Denied>() => return Err(error),
                Err(error) if started.elapsed() > PATIENCE && tries >= ASKS_MIN => {
                    return Err(error.context(format!("no server that has scope {} is serving", self.scope)));
                }
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Goes by an overview's topology, but for the addresses that the operator has edited. Returns those.
    async fn learn(&mut self, overview: &Overview) -> Result<BTreeMap<ServerId, String>> {
        let mut topology = overview.placement.topology.clone();
        let (mut addresses, are_edits) = self.directory.other_addresses(&overview.placement)?;
        if !are_edits {
            let dials =
                addresses.iter().map(|(&server, address)| self.is_only_at(server, address, &topology));
            let mut are_kept = join_all(dials).await.into_iter();
            addresses.retain(|server, address| {
                let is_kept = are_kept.next() == Some(true);
                if !is_kept {
                    let agreed = &topology.servers[server].address;
                    warn!(
                        self.reporter,
                        "Going by the cluster's address for server {server}, {agreed}, in place of {address}."
                    );
                }
                is_kept
            });
        }
        for (server, address) in &addresses {
            topology.servers.entry(*server).and_modify(|info| info.address.clone_from(address));
        }
        self.topology = topology;
        Ok(addresses)
    }

    /// Whether a server answers at an address, and not at the agreed one.
    async fn is_only_at(&self, server: ServerId, address: &str, agreed: &Topology) -> bool {
        let answers = async |address| {
            // The usual dialer would also try the directory's address.
            let dialer = self.dialer.clone().with_addresses(AddressBook::default());
            let activity = Activity::default();
            let handshake = dialer.connect_noting::<OperatorCall, OperatorAnswer>(server, address, &activity);
            matches!(activity.unless_silent(self.silence_max, handshake).await, Ok(Ok(_)))
        };
        tokio::join!(answers(address), answers(&agreed.servers[&server].address)) == (true, false)
    }

    async fn try_to_ask(&mut self, order: &Order) -> Result<(Verdict, Overview)> {
        self.tried_at = Instant::now();
        let mut line = match self.line.take() {
            Some(line) => line,
            None => self.call_all().await?,
        };
        let answer = self.exchange(&mut line, order).await?;
        self.line = Some(line);
        Ok(answer)
    }

    /// A line to the first server that will do.
    async fn call_all(&mut self) -> Result<Line> {
        let (this, are_all_silent) = (&*self, &AtomicBool::new(true));
        let denial = &OnceLock::new();
        let call = |(&id, info): (&ServerId, &ServerInfo)| {
            Box::pin(this.call(id, info.address.clone()).inspect_err(|error| {
                let is_silent = matches!(error.downcast_ref(), Some(LinkError::TimedOut));
                are_all_silent.fetch_and(is_silent, Ordering::Relaxed);
                error.downcast_ref::<Denied>().map(|denied| denial.set(denied.clone()));
            }))
        };
        let called = select_ok(self.topology.servers.iter().map(call)).await.map(|(line, _)| line);
        if called.is_err() && are_all_silent.load(Ordering::Relaxed) {
            self.silence_max = SILENCE_MAX.min(2 * self.silence_max);
        }
        // The last to fail is usually a server that is down.
        called.map_err(|error| denial.get().cloned().map_or(error, Into::into))
    }

    async fn dial(&self, server: ServerId, address: &str) -> Result<Line, LinkError> {
        let handshake = self.dialer.connect_noting(server, address, &self.activity);
        let (orders, answers) = self.activity.unless_silent(self.silence_max, handshake).await??;
        Ok(Line { server, orders, answers, cuts_included: 0 })
    }

    async fn call(&self, server: ServerId, address: String) -> Result<Line> {
        let line = self.dial(server, &address).await;
        let mut line = line.with_context(|| format!("server {server} at {address}"))?;
        let (_, overview) = self.exchange(&mut line, &Order::Show).await?;
        if !sees_the_roots_leader(&overview) {
            sleep(LEADERLESS_HANDICAP).await;
        }
        Ok(line)
    }

    /// Fails unless the server is a member that serves the scope, has the cuts, and knows all that the directory does.
    async fn exchange(&self, line: &mut Line, order: &Order) -> Result<(Verdict, Overview)> {
        let OperatorAnswer::Order(verdict, overview) =
            line.ask(&OperatorCall::Order(order.clone()), self.silence_max).await?
        else {
            bail!("server {} did not answer the order", line.server);
        };
        ensure!(
            overview.placement.topology.incarnation == self.topology.incarnation,
            "server {} is of another incarnation: use the directory of the last restore",
            line.server
        );
        let has_settled =
            self.settles_at <= self.tried_at && (self.is_rescue || overview.has_the_last_word());
        let is_current = overview.placement.topology.version >= self.topology.version || has_settled;
        // With no host of the root left, nobody will ever serve. What was set aside can still be shown and backed up.
        let is_last_resort = has_settled
            && overview.keeper_of_set_aside(self.scope) == Some(line.server)
            && !overview.present.values().any(|standing| standing.hosted.contains(&self.scope));
        ensure!(
            (is_current && overview.answers_for(line.server, self.scope)) || is_last_resort,
            "server {} is not ready",
            line.server
        );
        if line.cuts_included < self.cuts.len() {
            let answer =
                line.ask(&OperatorCall::Inquiry(Inquiry::Cut(self.cuts.clone())), self.silence_max).await?;
            ensure!(
                matches!(answer, OperatorAnswer::Inquiry(Finding::Cut { includes, .. }) if includes == self.cuts),
                "server {} lacks edits that have receipts",
                line.server
            );
            line.cuts_included = self.cuts.len();
        }
        Ok((verdict, overview))
    }
}

fn sees_the_roots_leader(overview: &Overview) -> bool {
    overview.leader(overview.placement.topology.root).is_some()
}

/// The erasures that one server has recorded.
async fn recorded_at(operator: &Operator<'_>, server: ServerId) -> Result<Vec<Erasure>> {
    let (topology, mut erasures) = (&operator.overview().placement.topology, Vec::new());
    let address = &topology.servers.get(&server).context("no member answers")?.address;
    let mut read =
        Read { scope: topology.root, keys: Vec::new(), prefixes: vec![RECORD_PREFIX.into()], after: None };
    loop {
        let call = OperatorCall::Inquiry(Inquiry::Read(read.clone()));
        let OperatorAnswer::Inquiry(Finding::Page(page)) = operator.ask_once(server, address, &call).await?
        else {
            bail!("server {server} does not serve the root");
        };
        erasures.extend(page.rows.iter().filter_map(|record| Erasure::of_record(&record.1)));
        read.after = page.stopped_at;
        if read.after.is_none() {
            return Ok(erasures);
        }
    }
}
