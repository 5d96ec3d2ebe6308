//! Which servers the audit reads from.
//!
//! One sale's rows are in several scopes, and two servers may differ by a group for as long as a partition lasts. So
//! before a flaw counts, it is read again from servers that are *in step*: each has all that the others had a moment
//! before. A scope that has no such host is not read, and whatever depends on its rows is not judged. All else still is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::future::join_all;
use seamline_core::protocol::Read;
use seamline_core::{Entry, Position, Scope, ServerId};
use seamline_server::{Finding, Inquiry};
use seamline_stock_report::RowSource;
use tokio::time::sleep;

use crate::stock::entries_of;
use crate::{Console, Error};

/// How long a host has to get in step.
const PATIENCE: Duration = Duration::from_secs(3);
const ASK_INTERVAL: Duration = Duration::from_millis(100);

/// The hosts of each scope, the preferred one first.
type Hosts = BTreeMap<Scope, Vec<ServerId>>;
/// A server's latest cut, and those of the other servers' cuts that it includes.
type Cuts = BTreeMap<ServerId, (Position, Vec<Position>)>;

pub(super) struct Sources<'a> {
    console: &'a Console,
    /// The host to read each scope from. With none, any will do.
    chosen: Option<BTreeMap<Scope, ServerId>>,
}

impl<'a> Sources<'a> {
    pub fn any(console: &'a Console) -> Self {
        Self { console, chosen: None }
    }

    pub fn of(console: &'a Console, hosts: BTreeMap<Scope, ServerId>) -> Self {
        Self { console, chosen: Some(hosts) }
    }

    /// Narrows these to one host of `home`, and hosts of other scopes that are in step with it and with each other.
    pub async fn in_step(self, home: Scope) -> Result<Self, Error> {
        let (console, roll_call) = (self.console, self.console.roll_call().await?);
        let hosts: Hosts = match self.chosen {
            Some(chosen) => chosen.into_iter().map(|(scope, host)| (scope, vec![host])).collect(),
            None => {
                roll_call.scopes().map(|scope| (scope, roll_call.hosts(scope).unwrap_or_default())).collect()
            }
        };
        let first = *hosts.get(&home).and_then(|hosts| hosts.first()).ok_or(Error::Unserved(home))?;
        let mut chosen = choose(first, &hosts, |_, _| false);
        let is_whole = |chosen: &BTreeMap<_, _>| {
            hosts.iter().all(|(scope, hosts)| hosts.is_empty() || chosen.contains_key(scope))
        };
        if !is_whole(&chosen) {
            let (before, began_at) = (cuts(console, &hosts, &[]).await, Instant::now());
            let positions = Vec::from_iter(before.values().map(|(position, _)| *position));
            loop {
                let is_last_try = began_at.elapsed() >= PATIENCE;
                let now = cuts(console, &hosts, &positions).await;
                chosen = choose(first, &hosts, |one, other| {
                    now.get(&one)
                        .zip(before.get(&other))
                        .is_some_and(|((_, includes), (at, _))| includes.contains(at))
                });
                if is_whole(&chosen) || is_last_try {
                    break;
                }
                sleep(ASK_INTERVAL).await;
            }
        }
        Ok(Self { console, chosen: Some(chosen) })
    }

    pub fn are_any(&self) -> bool {
        self.chosen.is_none()
    }

    /// Whether a scope of the cluster is left out, so that it reads as empty.
    pub fn lacks(&self, scope: Scope) -> bool {
        self.chosen.as_ref().is_some_and(|chosen| !chosen.contains_key(&scope))
            && self.console.lines.topology().scopes.contains_key(&scope)
    }
}

impl RowSource for Sources<'_> {
    type Error = Error;

    async fn fetch_page(&self, read: &Read) -> Result<(Vec<Entry>, Option<String>), Error> {
        let Some(chosen) = &self.chosen else { return self.console.fetch_page(read).await };
        let Some(&host) = chosen.get(&read.scope) else { return Ok((Vec::new(), None)) };
        match self.console.lines.inquire(host, Inquiry::Read(read.clone())).await {
            Ok(Finding::Page(page)) => Ok(entries_of(read.scope, page)),
            _ => Err(Error::Unserved(read.scope)),
        }
    }

    async fn fetch_from_one_cut(&self, read: Read) -> Result<Vec<Entry>, Error> {
        let Some(chosen) = &self.chosen else { return self.console.fetch_from_one_cut(read).await };
        let Some(&host) = chosen.get(&read.scope) else { return Ok(Vec::new()) };
        self.console.read_from_one_cut(vec![host], read).await
    }
}

/// A host for as many scopes as have one, starting with `first`. `has_all_of` says whether one server has caught up with another.
fn choose(
    first: ServerId,
    hosts: &Hosts,
    has_all_of: impl Fn(ServerId, ServerId) -> bool,
) -> BTreeMap<Scope, ServerId> {
    let (mut servers, mut chosen) = (vec![first], BTreeMap::new());
    for (&scope, hosts) in hosts {
        let is_in_step = |&&host: &&ServerId| {
            servers.iter().all(|&other| has_all_of(host, other) && has_all_of(other, host))
        };
        if let Some(&known) = servers.iter().find(|server| hosts.contains(server)) {
            chosen.insert(scope, known);
        } else if let Some(&host) = hosts.iter().find(is_in_step) {
            servers.push(host);
            chosen.insert(scope, host);
        }
    }
    chosen
}

/// A cut of each of some hosts, by its scope. If `in_step`, each has all that the others had a moment before, unless that
/// takes too long.
pub(super) async fn cuts_of(
    console: &Console,
    hosts: BTreeMap<Scope, ServerId>,
    in_step: bool,
) -> Result<BTreeMap<Scope, Position>, Error> {
    let (hosts, began_at) =
        (Hosts::from_iter(hosts.into_iter().map(|(scope, host)| (scope, vec![host]))), Instant::now());
    let mut now = cuts(console, &hosts, &[]).await;
    let before = Vec::from_iter(now.values().map(|(at, _)| *at));
    while in_step && before.len() > 1 && began_at.elapsed() < PATIENCE {
        now = cuts(console, &hosts, &before).await;
        if now.values().all(|(_, includes)| includes.len() == before.len()) {
            break;
        }
        sleep(ASK_INTERVAL).await;
    }
    let cut =
        |(scope, host): (Scope, Vec<_>)| Ok((scope, now.get(&host[0]).ok_or(Error::Unserved(scope))?.0));
    hosts.into_iter().map(cut).collect()
}

/// Leaves out the servers that do not answer.
async fn cuts(console: &Console, hosts: &Hosts, others: &[Position]) -> Cuts {
    let servers = BTreeSet::from_iter(hosts.values().flatten().copied());
    let ask = async |server| match console.lines.inquire(server, Inquiry::Cut(others.to_vec())).await {
        Ok(Finding::Cut { at: Some(at), includes }) => Some((server, (at, includes))),
        _ => None,
    };
    join_all(servers.into_iter().map(ask)).await.into_iter().flatten().collect()
}
