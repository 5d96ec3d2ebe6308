//! An operator who changes the cluster: at random while faults go on, and with a purpose once they are over.

use std::time::Duration;

use seamline_core::{Scope, ServerId, ServerInfo, codec};
use seamline_server::{Notice, Order, Overview};

use super::{AccessChange, Happening, Host, Node, World};
use crate::machine::Machine;
use crate::plan::{STOCK_SCOPES, scope};
use crate::theme::Theme;

const SERVERS_MAX: usize = 8;
const NEW_SITES: [&str; 2] = ["east", "isle"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    AddServer,
    Drain,
    Undrain,
    RemoveServer,
    AddScope,
    /// Only in its theme.
    AddStockScope,
    Move,
    /// Makes the cluster so quick to replace a silent host that any fault may set it off.
    ReplaceSoon,
    /// A server is destroyed, and never comes back.
    LoseServer,
    /// Forces a seam whose voters may only be cut off. That may lose changes to stock, so it spares seams with items of
    /// their own. It may also undo the root's latest changes, so it spares the root if scopes are being added.
    ForceRashly,
    /// Vouches for every server whose disk is not an old one, whether or not any voter is dead. Only in its theme.
    Vouch,
    Access(AccessChange),
}

impl Change {
    pub const ALL: [Self; 11] = {
        use Change::*;
        [
            AddServer,
            AddServer,
            Drain,
            Undrain,
            RemoveServer,
            AddScope,
            Move,
            Move,
            ReplaceSoon,
            LoseServer,
            ForceRashly,
        ]
    };
}

impl World {
    /// Gives one order to any server, however stale its view is. It may be refused or lost.
    pub(super) fn change_cluster(&mut self, change: Change) {
        let server = self.dice.pick(&self.servers()).expect("there is a server");
        if let Change::Access(change) = change {
            return self.change_access(server, change);
        }
        let Some(overview) = self.give_order(server, &Order::Show) else { return };
        if let Some(order) = self.draw_order(change, &overview) {
            tracing::warn!(%server, ?order, "order");
            self.give_order(server, &order);
        }
    }

    fn draw_order(&mut self, change: Change, overview: &Overview) -> Option<Order> {
        let topology = &overview.placement.topology;
        let members = self.dice.shuffled(topology.servers.keys().copied());
        let scopes: Vec<_> = topology.scopes.keys().copied().collect();
        let (some_scope, some_hosts) = (self.dice.pick(&scopes)?, members.get(..3)?.to_vec());
        // A device that knows of no server that is left would need a person, so the steward always stays.
        let leaver = members.iter().copied().find(|&server| server != self.plan.steward)?;
        match change {
            Change::AddServer => self
                .newcomer(overview)
                .or_else(|| (self.hosts.len() < SERVERS_MAX).then(|| self.install_server(overview))),
            Change::Drain => Some(Order::Drain(leaver, self.dice.one_of([None, Some(members[2])]))),
            Change::Undrain => Some(Order::Undrain(*overview.placement.draining.keys().next()?)),
            Change::RemoveServer => {
                let is_idle =
                    |&server: &ServerId| server != self.plan.steward && overview.duties(server).is_empty();
                Some(Order::RemoveServer(members.into_iter().find(is_idle).unwrap_or(leaver)))
            }
            Change::AddScope => Some(Order::AddScope(scope(self.dice.one_of(NEW_SITES)), some_hosts)),
            Change::AddStockScope => {
                STOCK_SCOPES.last().map(|name| Order::AddStockScope(scope(name), some_hosts))
            }
            Change::Move => Some(Order::Move(some_scope, some_hosts)),
            Change::ReplaceSoon => Some(Order::ReplaceAfter(Some(self.dice.millis(100..=3000)))),
            Change::LoseServer => {
                self.lose_server(leaver);
                None
            }
            Change::ForceRashly => {
                self.force_rashly(some_scope, overview);
                None
            }
            Change::Vouch => {
                overview.present.keys().for_each(|&server| self.vouch(server, overview));
                None
            }
            Change::Access(_) => None,
        }
    }

    /// Forces every seam that any server takes to have no leader. And now and then, cuts one voter of `scope` off
    /// from the others for long enough, with some company.
    fn force_rashly(&mut self, scope: Scope, overview: &Overview) {
        let root = self.plan.topology.root;
        let is_spared = |scope: &Scope| {
            (*scope == root && self.plan.changes.contains(&Change::AddScope))
                || self.plan.stock.iter().any(|stock| stock.scope == *scope)
                || STOCK_SCOPES.contains(&scope.as_str())
        };
        let charters = overview.charters.iter().filter(|(scope, _)| !is_spared(scope));
        let orders: Vec<_> =
            charters.map(|(&scope, charter)| Order::ForceSeam(scope, charter.epoch)).collect();
        for server in self.servers() {
            orders.iter().for_each(|order| drop(self.give_order(server, order)));
        }
        if overview.absent.is_empty() && self.dice.percent(50) {
            let cut_off = overview.voters(scope).get(1..).unwrap_or_default();
            let rest: Vec<_> =
                self.servers().into_iter().filter(|server| !cut_off.contains(server)).collect();
            self.links.divide(cut_off, &rest, false, self.now + self.dice.millis(8000..=15_000));
        }
    }

    /// The operator knows whose disk last lost data, and vouches for that server only once it was seen whole again.
    fn vouch(&mut self, server: ServerId, overview: &Overview) {
        if self.casualty != Some(server) || self.hosts[&server].is_whole(self.now) {
            let standing = &overview.present[&server];
            let is_needed = standing.waiting.iter().any(|(_, unsound)| unsound.is_none());
            self.coverage.add("change: vouched for a voter that was waiting", u64::from(is_needed));
            let messenger = self.dice.pick(&self.servers()).expect("there is a server");
            self.give_order(messenger, &Order::Vouch(server, standing.start));
        }
    }

    /// Takes the runbook's next step towards a cluster with no dead server and nothing moving, and says what is
    /// left. All servers that still exist must be up and in touch, which makes even forcing a seam safe.
    pub fn tidy_cluster(&mut self, may_force: bool) -> Option<String> {
        let Some(overview) = self.give_order(self.plan.steward, &Order::Show) else {
            return Some("no steward".into());
        };
        let scopes = || overview.charters.keys().copied();
        for scope in scopes().filter(|&scope| may_force && overview.leader(scope).is_none()) {
            // Only a dead voter excuses a seam, or a sole one that has lost data and has nobody to ask for it.
            let voters = overview.voters(scope);
            let is_excused = voters
                .iter()
                .map(|voter| &self.hosts[voter])
                .any(|host| host.is_gone || (voters.len() == 1 && host.has_been_casualty));
            let host = self.servers().into_iter().find(|&server| overview.serves(server, scope));
            let mut waits = overview.present.values().flat_map(|standing| &standing.waiting);
            let is_unsound = waits.any(|&(waiting, unsound)| waiting == scope && unsound.is_some());
            if self.plan.changes.contains(&Change::Vouch) && !is_unsound {
                overview.to_vouch_for(scope).into_iter().for_each(|server| self.vouch(server, &overview));
            } else if let Some(host) = host.filter(|_| is_excused) {
                self.give_order(host, &Order::ForceSeam(scope, overview.charters[&scope].epoch));
            }
        }
        // Only a dead member excuses a server that has heard from too few.
        let topology = &overview.placement.topology;
        let is_any_dead = topology.servers.keys().any(|member| self.hosts[member].is_gone);
        if may_force && is_any_dead && overview.leader(topology.root).is_some() {
            overview.unsure_members().into_iter().for_each(|server| self.vouch(server, &overview));
        }
        if let Some(order) = self.next_chore(&overview) {
            self.give_order(self.plan.steward, &order);
            return Some(format!("{order:?} is never done: {overview:?}"));
        }
        let version = overview.placement.topology.version;
        let is_known =
            overview.absent.is_empty() && overview.present.values().all(|it| it.version == version);
        let is_settled = is_known && scopes().all(|scope| overview.is_settled(scope));
        (!is_settled).then(|| format!("the placement never settles: {overview:?}"))
    }

    fn next_chore(&mut self, overview: &Overview) -> Option<Order> {
        let placement = &overview.placement;
        let members = || placement.topology.servers.keys().copied();
        if placement.replace_after.is_some() {
            return Some(Order::ReplaceAfter(None));
        }
        if let Some(&server) = placement.draining.keys().find(|server| !self.hosts[server].is_gone) {
            return Some(Order::Undrain(server));
        }
        let is_restored = overview.placement.topology.incarnation.is_restored();
        self.needed_shut_out(overview).filter(|_| is_restored).or_else(|| self.newcomer(overview)).or_else(
            || {
                let dead = members().find(|server| self.hosts[server].is_gone)?;
                Some(if members().count() == 3 {
                    self.install_server(overview)
                } else if overview.duties(dead).is_empty() {
                    Order::RemoveServer(dead)
                } else {
                    Order::Drain(dead, None)
                })
            },
        )
    }

    /// No frozen unit is released, and nothing is sold out, while two removed servers may hold edits, or one may be parking them.
    fn needed_shut_out(&mut self, Overview { placement, .. }: &Overview) -> Option<Order> {
        let gone = placement.still_heard().find(|server| self.hosts[server].is_gone)?;
        let is_needed = placement.still_heard().count() >= 2 || self.may_be_parking(gone);
        is_needed.then_some(Order::ShutOut(gone))
    }

    /// Whether the root has an open notice of a far host.
    fn may_be_parking(&mut self, far_host: ServerId) -> bool {
        let (root, homes) =
            (self.plan.topology.root, Vec::from_iter(self.plan.topology.scopes.keys().copied()));
        let rows = self.servers().into_iter().filter_map(|server| self.inquire_rows(server, root)).flatten();
        rows.filter(|(key, _)| homes.iter().any(|&home| key.starts_with(&Notice::prefix(home))))
            .filter_map(|(_, row)| codec::decode::<Notice>(row.value()?).ok())
            .any(|notice| notice.far_host == far_host && notice.opening.is_some())
    }

    /// Takes a step towards that for the servers that were switched off after the chores, and says what is left.
    pub fn shut_out_scrapped_servers(&mut self) -> Option<String> {
        let order = self.servers().into_iter().find_map(|server| {
            let overview = self.order_now(server, &Order::Show)?;
            self.needed_shut_out(&overview)
        })?;
        self.give_order(self.plan.steward, &order);
        Some(format!("{order:?} is never done"))
    }

    /// Switches off the servers that were removed. Until now they have gone on running, and must have done no harm.
    pub fn scrap_removed_servers(&mut self) {
        for server in self.servers() {
            if !self.plan.topology.servers.contains_key(&server) {
                self.coverage.note("change: server removed alive");
                self.cut_server_power(server, Duration::ZERO);
                self.host(server).is_gone = true;
            }
        }
    }

    fn lose_server(&mut self, server: ServerId) {
        if !self.hosts[&server].is_gone && self.claim_casualty(server) {
            tracing::warn!(%server, "lost for good");
            self.coverage.note("change: server lost for good");
            self.cut_server_power(server, Duration::ZERO);
            self.host(server).is_gone = true;
        }
    }

    /// Starts a new server, which knows of the cluster before the cluster knows of it.
    fn install_server(&mut self, overview: &Overview) -> Order {
        self.install_server_in(format!("region-{}", (self.hosts.len() + 1) % 2), overview)
    }

    pub fn install_server_in(&mut self, region: String, overview: &Overview) -> Order {
        let id = ServerId(self.hosts.len() as u16 + 1);
        let info = ServerInfo { address: format!("server-{id}"), region };
        let mut configured = overview.placement.topology.clone();
        configured.version += 2;
        configured.servers.insert(id, info.clone());
        self.coverage.note("change: server added");
        self.hosts.insert(id, Host::new(Machine::new(self.now, &mut self.dice), configured));
        self.agenda.schedule(self.now, Happening::Start(Node::Server(id)));
        Order::AddServer(id, info)
    }

    /// The order for a server that was installed and has not joined.
    fn newcomer(&self, overview: &Overview) -> Option<Order> {
        let placement = &overview.placement;
        let is_new = |id: &ServerId| {
            !placement.topology.servers.contains_key(id) && !placement.removed.contains_key(id)
        };
        let id = self.servers().into_iter().find(is_new)?;
        Some(Order::AddServer(id, self.hosts[&id].configured.servers[&id].clone()))
    }

    /// Returns the server's overview, if it is running. New devices get the latest topology that was seen so.
    pub fn give_order(&mut self, id: ServerId, order: &Order) -> Option<Overview> {
        let overview = self.order_now(id, order)?;
        self.wake(Node::Server(id), self.now);
        let topology = &overview.placement.topology;
        if topology.version > self.plan.topology.version {
            let before = std::mem::replace(&mut self.plan.topology, topology.clone());
            for (&scope, hosts) in &topology.scopes {
                match before.scopes.get(&scope) {
                    Some(earlier) => self.coverage.add("change: scope moved", u64::from(earlier != hosts)),
                    None if topology.stock_scopes.contains(&scope) => {
                        self.coverage.note("change: stock scope added")
                    }
                    None => {
                        self.coverage.note("change: scope added");
                        self.add_device(scope);
                    }
                }
            }
        }
        Some(overview)
    }

    /// Tells the oracle of a server's charters, before any device can be shown what was decided under them.
    pub(super) fn note_forcings(&mut self, id: ServerId) {
        if self.plan.changes.contains(&Change::ForceRashly)
            || matches!(self.plan.theme, Theme::Ousting | Theme::Usurping)
        {
            // A site's own items are also lent to tills whose servers do not host it, and hear of its charter late.
            let asked = if self.plan.theme == Theme::Usurping { self.servers() } else { vec![id] };
            let overviews: Vec<_> =
                asked.into_iter().filter_map(|id| self.order_now(id, &Order::Show)).collect();
            let charters = overviews.into_iter().flat_map(|overview| overview.charters);
            charters.for_each(|(scope, charter)| self.oracle.sales.forcings.on_charter(scope, charter));
        }
    }

    /// Tells the oracle which scopes' hosts all raise the alarm about overruled decisions.
    pub fn note_alarms(&mut self) {
        let topology = &self.plan.topology;
        let is_alarmed = |server: &ServerId| {
            self.hosts[server].status(self.now).is_some_and(|status| status.counters.overruled_decisions > 0)
        };
        let alarmed = topology.scopes.keys().filter(|&&scope| topology.hosts(scope).iter().all(is_alarmed));
        self.oracle.sales.forcings.alarmed = alarmed.copied().collect();
    }

    fn order_now(&mut self, id: ServerId, order: &Order) -> Option<Overview> {
        let now = self.hosts[&id].machine.clock.read(self.now);
        let answer = self.host(id).server.as_mut()?.order(order, now);
        Some(answer.expect("an order only reads the state, which no fault harms").1)
    }

    /// Adds how the seams ended up to the coverage.
    pub fn note_charters(&mut self) {
        for charter in self
            .give_order(self.plan.steward, &Order::Show)
            .into_iter()
            .flat_map(|it| it.charters.into_values())
        {
            self.coverage.add("change: seam handed over or forced", u64::from(charter.epoch.0 > 0));
            self.coverage.add("change: seam forced", charter.overruled.len() as u64);
        }
    }
}
