//! The servers and devices of one script, and the loop that gives them turns.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::rights::Supply;
use seamline_core::{DeviceId, Identity, Moment, Role, ServerId, Topology, WriterId};
use seamline_server::Tuning;

use super::Result;
use super::app::{App, Sales};
use super::condition::Condition;
use super::handheld::Handheld;
use super::host::Host;
use super::network::{Arrival, Network, Node, Rule};
use super::transcript::Transcript;
use crate::plan::{Plan, scope};

/// How long `await` waits. It is no test of speed, so this is far longer than any timeout.
const AWAIT_TIME_MAX: Duration = Duration::from_secs(120);
/// The least that a step takes, so that time moves on even if a process always asks for another turn at once.
const STEP_TIME: Duration = Duration::from_micros(10);
/// Long enough for the last messages of a script's setting up to arrive, so that they stay out of its trace.
const SETTLING_TIME: Duration = Duration::from_millis(500);

pub(super) struct Cluster {
    pub network: Network,
    pub transcript: Transcript,
    pub sales: Sales,
    /// What the script has said must not come true.
    pub forbidden: Vec<Condition>,
    /// What the script has awaited or expected of a subject in one word, such as `s1 double_spend`.
    pub expected: Vec<[String; 2]>,
    pub hosts: BTreeMap<ServerId, Host>,
    handhelds: BTreeMap<String, Handheld>,
}

impl Cluster {
    /// Starts the servers, and waits until the first in each seam's succession leads it, so that scripts know who leads.
    pub fn found(sites: usize, has_short_logs: bool) -> Result<Self> {
        let topology = topology(sites)?;
        let tuning = if has_short_logs { short_logs() } else { Tuning::default() };
        let mut cluster = Self {
            network: Network::new(topology.clone()),
            transcript: Transcript::default(),
            sales: Sales::new(),
            forbidden: Vec::new(),
            expected: Vec::new(),
            hosts: topology.servers.keys().map(|&id| (id, Host::new(id, tuning.clone()))).collect(),
            handhelds: BTreeMap::new(),
        };
        for &scope in topology.scopes.keys() {
            cluster.transcript.name(WriterId::of_seam(scope), &format!("{scope}-seam"), 0);
        }
        for &server in topology.servers.keys() {
            cluster.start(&Node::Server(server))?;
        }
        for server in topology.servers.keys() {
            cluster.run_until(&Condition::parse(&format!("s{server} whole")))?;
        }
        for (scope, voters) in &topology.scopes {
            let first = topology.succession(*scope, voters)[0];
            cluster.run_until(&Condition::parse(&format!("s{first} leads {scope}")))?;
        }
        cluster.run_for(SETTLING_TIME)?;
        Ok(cluster)
    }

    /// Opens a device of the site that `via` hosts, and waits until it has synced through that server.
    pub fn add_device(&mut self, name: &str, via: ServerId, watches: &[String]) -> Result {
        let topology = &self.network.topology;
        let mut sites = topology.scopes.keys().copied().filter(|&scope| scope != topology.root);
        let home = sites.find(|&site| topology.is_host(via, site)).ok_or("there is no such server")?;
        let device = DeviceId(self.handhelds.len() as u64 + 101);
        let identity = Identity { device, name: name.to_owned(), home, role: Role::Operator };
        self.handhelds.insert(name.to_owned(), Handheld::new(identity, via));
        self.start(&Node::Device(name.to_owned()))?;
        self.with_app(name, |app| watches.iter().try_for_each(|prefix| app.watch(prefix)))?;
        self.run_until(&Condition::parse(&format!("{name} synced")))
    }

    /// Puts an item on sale, through a device that is opened just for that.
    pub fn create_item(&mut self, item: &str, supply: Supply) -> Result {
        let office = format!("office{}", self.handhelds.len());
        self.add_device(&office, ServerId(1), &[])?;
        self.with_app(&office, |app| app.create_item(item, supply))?;
        self.run_until(&Condition::parse(&format!("{office} synced")))?;
        self.crash(&Node::Device(office))?;
        self.run_for(SETTLING_TIME)
    }

    pub fn with_app(&mut self, name: &str, act: impl FnOnce(&mut App<'_>) -> Result) -> Result {
        let handheld = self.handhelds.get_mut(name).ok_or_else(|| format!("there is no device {name}"))?;
        act(&mut handheld.app(self.network.now, &mut self.sales, &mut self.transcript)?)
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        if self.handhelds.contains_key(name) {
            return Ok(Node::Device(name.to_owned()));
        }
        super::parse_server(name).map(Node::Server)
    }

    pub fn host(&mut self, server: ServerId) -> Result<&mut Host> {
        Ok(self.hosts.get_mut(&server).ok_or_else(|| format!("there is no server s{server}"))?)
    }

    pub fn handheld(&mut self, name: &str) -> Result<&mut Handheld> {
        Ok(self.handhelds.get_mut(name).ok_or_else(|| format!("there is no device {name}"))?)
    }

    pub fn start(&mut self, node: &Node) -> Result {
        let Self { network, transcript, hosts, handhelds, .. } = self;
        match node {
            Node::Server(server) => hosts.get_mut(server).ok_or("no such server")?.start(network, transcript),
            Node::Device(name) => handhelds.get_mut(name).ok_or("no such device")?.start(network, transcript),
        }
    }

    pub fn crash(&mut self, node: &Node) -> Result {
        self.check_alarms()?;
        match node {
            Node::Server(server) => self.host(*server)?.crash(),
            Node::Device(name) => self.handheld(name)?.crash(),
        }
        self.network.end_process(node);
        Ok(())
    }

    /// Lets a device reach just these servers. A connection to any other ends at once, with all that is on it.
    pub fn route(&mut self, name: &str, servers: Vec<ServerId>) -> Result {
        let device = Node::Device(name.to_owned());
        for session in self.network.sessions(&device) {
            let server = self.network.wire(session).server;
            if !servers.contains(&server) {
                self.deliver(Node::Server(server), Arrival::Closed(session))?;
                self.deliver(device.clone(), Arrival::Closed(session))?;
            }
        }
        self.handheld(name)?.route = servers;
        Ok(())
    }

    /// The operator's step after lost history. Like the command, it gives up if a seam has forked.
    pub fn accept_selling_twice(&mut self, server: ServerId) -> Result {
        let (root, end) = (self.network.topology.root, self.network.now + AWAIT_TIME_MAX);
        while self.network.now < end {
            let now = self.network.now;
            if self.host(server)?.end_doubt(root, now)? {
                return Ok(());
            }
            self.run_for(Duration::from_millis(100))?;
            if Condition::parse(&format!("s{server} forked")).holds(self)? {
                return Ok(());
            }
        }
        Err("the doubt does not end".into())
    }

    pub fn add_rule(&mut self, rule: Rule) -> Result {
        self.network.rules.push(rule);
        Ok(())
    }

    pub fn heal(&mut self) -> Result {
        self.network.check_rules_were_used()?;
        self.network.heal();
        Ok(())
    }

    pub fn forbid(&mut self, condition: Condition) -> Result {
        self.forbidden.push(condition);
        self.check_forbidden()
    }

    pub fn run_for(&mut self, time: Duration) -> Result {
        let end = self.network.now + time;
        while self.network.now < end {
            self.step(end)?;
        }
        Ok(())
    }

    pub fn run_until(&mut self, condition: &Condition) -> Result {
        let end = self.network.now + AWAIT_TIME_MAX;
        while self.network.now < end && !condition.holds(self)? {
            self.step(end)?;
        }
        condition.require(self)
    }

    /// No script has a dishonest device, so no server may have raised an alarm, unless the script has expected it of that one.
    pub fn check_alarms(&self) -> Result {
        for status in self.hosts.values().filter_map(|host| host.status(self.network.now)) {
            let counters = &status.counters;
            let alarms = [
                ("forked", counters.digests_differed),
                ("double_spend", counters.double_spends),
                ("lost_history", counters.lost_cuts),
            ];
            let is_expected =
                |alarm: &str| self.expected.contains(&[format!("s{}", status.id), alarm.into()]);
            if counters.forged_groups > 0
                || alarms.iter().any(|&(alarm, count)| count > 0 && !is_expected(alarm))
            {
                return Err(format!("s{} raised an alarm: {:?}", status.id, status.counters).into());
            }
        }
        Ok(())
    }

    /// Goes on to the next moment at which anything is due, and does all of that.
    fn step(&mut self, end: Moment) -> Result {
        let servers = self.hosts.values().map(|host| host.wake_at);
        let devices = self.handhelds.values().map(|handheld| handheld.wake_at);
        let next = servers.chain(devices).chain([self.network.next_at()]).flatten().fold(end, Moment::min);
        let now = next.max(self.network.now + STEP_TIME);
        self.network.now = now;
        while let Some((to, arrival)) = self.network.take_due() {
            self.deliver(to, arrival)?;
        }
        let is_due = |wake_at: Option<Moment>| wake_at.is_some_and(|at| at <= now);
        for host in self.hosts.values_mut().filter(|host| is_due(host.wake_at)) {
            host.poll(&mut self.network, &mut self.transcript)?;
        }
        for handheld in self.handhelds.values_mut().filter(|handheld| is_due(handheld.wake_at)) {
            handheld.poll(&mut self.network, &mut self.sales, &mut self.transcript)?;
        }
        self.check_forbidden()
    }

    fn deliver(&mut self, to: Node, arrival: Arrival) -> Result {
        let mut caller = None;
        if let Some(session) = arrival.session() {
            let end = (to.clone(), session);
            if !self.network.open_ends.contains(&end) {
                return Ok(());
            }
            if matches!(arrival, Arrival::Closed(_)) {
                self.network.open_ends.remove(&end);
            }
            caller = Some(self.handhelds[&self.network.wire(session).device].identity.clone());
        }
        match to {
            Node::Server(server) => self.hosts.get_mut(&server).ok_or("no such server")?.take(
                arrival,
                caller,
                &mut self.network,
            )?,
            Node::Device(name) => {
                self.handhelds.get_mut(&name).ok_or("no such device")?.take(arrival, &self.network)
            }
        }
        Ok(())
    }

    fn check_forbidden(&mut self) -> Result {
        for condition in self.forbidden.clone() {
            if condition.holds(self)? {
                return Err(format!("\"{condition}\" came true, which it never may").into());
            }
        }
        Ok(())
    }
}

/// Each site has three servers in a region of its own. The last three also vote in the seam of the root, `tour`.
fn topology(sites: usize) -> Result<Topology> {
    let mut topology = Plan::calm(0).topology;
    let site_names = ["north", "south"].get(..sites).filter(|_| sites > 0).ok_or("there are 1 or 2 sites")?;
    topology.scopes.retain(|scope, _| site_names.contains(&scope.as_str()));
    topology.servers.retain(|id, _| usize::from(id.0) <= 3 * sites);
    topology.root = scope("tour");
    topology.scopes.insert(topology.root, topology.voters(scope(site_names[sites - 1])).to_vec());
    Ok(topology)
}

/// Logs are pruned within seconds, even past a server that is away.
fn short_logs() -> Tuning {
    Tuning {
        segment_bytes: 256,
        log_bytes_min: 1,
        log_bytes_max: 512,
        checkpoint_interval: Duration::from_secs(1),
        ..Tuning::default()
    }
}
