//! What a seed decides before its run begins.
//!
//! Runs differ as much as they can. Each has only some kinds of fault, because all at once mostly keep a cluster
//! too broken to get into trouble. Sizes are often tiny, so that paths which are rare in production are common
//! here. And some runs have almost no traffic, which uncovers the stalls that the next message would hide.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use seamline_core::{Incarnation, Scope, ServerId, ServerInfo, Topology};
use seamline_device::Setup;
use seamline_server::Tuning;

use crate::dice::Dice;
use crate::machine::Starvation;
use crate::oracle::Stock;
use crate::theme::Theme;
use crate::workload::Action;
use crate::world::{Change, Fault};

const SITES: [&str; 3] = ["north", "south", "west"];
/// The stock scopes that a run may start with, and last the one that an operator may add.
pub(crate) const STOCK_SCOPES: [&str; 3] = ["stock-a", "stock-b", "stock-c"];
/// A busy run is cut short after about this many actions.
const ACTIONS_MAX: u32 = 500;

#[derive(Debug, Clone)]
pub(crate) struct Plan {
    pub theme: Theme,
    /// The first, and then the latest that the operator has seen.
    pub topology: Topology,
    /// The server that the operator turns to, and never loses or removes.
    pub steward: ServerId,
    pub tuning: Tuning,
    pub tidy_step_rows: NonZeroUsize,
    /// The home of each device.
    pub homes: Vec<Scope>,
    /// How many shapes a new device tries to watch.
    pub first_shapes: usize,
    pub stock: Vec<Stock>,
    /// What apps do and what goes wrong. The more often a kind is listed, the likelier it is.
    pub actions: Vec<Action>,
    pub faults: Vec<Fault>,
    /// The mean times between two actions in the whole fleet, and between two faults.
    pub action_gap: Duration,
    pub fault_gap: Duration,
    /// What the operator does meanwhile, if anything, and the mean time between two orders.
    pub changes: Vec<Change>,
    pub change_gap: Duration,
    pub turmoil_time: Duration,
    pub has_standoff: bool,
    pub has_disaster: bool,
    pub has_desertion: bool,
    /// What befalls every machine in the famine, if there is one.
    pub famine: Option<Starvation>,
    /// One way: within a region, between regions, and between a device and a server.
    pub near_delay: Duration,
    pub far_delay: Duration,
    pub device_delay: Duration,
    pub sync_time: Duration,
}

impl Plan {
    pub fn draw(dice: &mut Dice) -> Self {
        let servers = dice.one_of([1, 2, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 6, 6, 7]);
        let topology = draw_topology(servers, dice);
        let scopes: Vec<_> = topology.scopes.keys().copied().collect();
        let homes = (0..dice.within(2..=6)).filter_map(|_| dice.pick(&scopes)).collect();
        let stock: Vec<_> =
            (0..dice.one_of([0, 1, 1, 2, 2, 3])).map(|n| Stock::draw(n, &scopes, dice)).collect();
        let mut actions = [some_of(&Action::UNLIMITED, dice), vec![Action::Edit; 2]].concat();
        if !stock.is_empty() {
            actions.extend(some_of(&Action::LIMITED, dice).into_iter().chain([Action::Sell; 3]));
        }
        let action_gap = if dice.percent(20) { dice.millis(500..=4000) } else { dice.millis(8..=250) };
        let mut plan = Self {
            theme: Theme::General,
            steward: ServerId(1),
            tuning: draw_tuning(dice),
            tidy_step_rows: Setup::TIDY_STEP_ROWS,
            faults: some_of(&Fault::ALL, dice),
            first_shapes: dice.within(1..=5),
            fault_gap: dice.millis(60..=2000),
            turmoil_time: dice.millis(4000..=24_000).min(action_gap * ACTIONS_MAX),
            has_standoff: servers >= 3 && dice.percent(30),
            near_delay: dice.millis(1..=4) / 4,
            far_delay: dice.millis(5..=100),
            device_delay: dice.millis(1..=60),
            sync_time: dice.millis(1..=64) / 4,
            changes: if servers >= 3 && dice.percent(40) { some_of(&Change::ALL, dice) } else { Vec::new() },
            change_gap: dice.millis(100..=2000),
            famine: dice.percent(10).then(|| Starvation {
                pause_max: dice.millis(200..=2000),
                sync_max: dice.millis(500..=3000),
            }),
            has_disaster: false,
            has_desertion: false,
            topology,
            homes,
            stock,
            actions,
            action_gap,
        };
        if dice.percent(35) {
            plan.stock.push(Stock::draw_dealt(plan.stock.len(), &plan.topology, dice));
            plan.actions.extend(some_of(&Action::LIMITED, dice).into_iter().chain([Action::Sell; 4]));
        }
        plan.faults.extend(some_of(&[Fault::StateSetAside], dice));
        plan.has_disaster = dice.percent(15);
        plan
    }

    /// The same timing, tuning and apps, in the cluster of [`Self::calm`], whose root has all the stock.
    pub fn in_two_regions(mut self) -> Self {
        let Self { topology, homes, .. } = Self::calm(self.homes.len() + 2);
        self.stock.iter_mut().for_each(|stock| stock.scope = topology.root);
        Self { topology, homes, ..self }
    }

    /// The same with a third region and its site. The root has a voter in each.
    pub fn in_three_regions(self) -> Self {
        let mut plan = self.in_two_regions();
        let info = |id| ServerInfo { address: format!("server-{id}"), region: "region-2".into() };
        plan.topology.servers.extend((7..=9).map(|id| (ServerId(id), info(id))));
        for (name, hosts) in [("root", [1, 4, 7]), (SITES[2], [7, 8, 9])] {
            plan.topology.scopes.insert(scope(name), hosts.map(ServerId).to_vec());
        }
        plan.homes.iter_mut().zip(SITES.iter().cycle()).for_each(|(home, site)| *home = scope(site));
        plan
    }

    /// Six servers in two regions, each region with one site, and devices that do nothing by themselves.
    pub fn calm(devices: usize) -> Self {
        let server = |id: u16| {
            (
                ServerId(id),
                ServerInfo { address: format!("server-{id}"), region: format!("region-{}", (id - 1) / 3) },
            )
        };
        let placement = [("root", [1, 2, 4]), (SITES[0], [1, 2, 3]), (SITES[1], [4, 5, 6])];
        let scopes = placement.map(|(name, hosts)| (scope(name), hosts.map(ServerId).to_vec())).into();
        Self {
            topology: Topology {
                incarnation: Incarnation::FIRST,
                roles: Default::default(),
                revoked: Default::default(),
                distrust: Default::default(),
                sealed_scopes: Default::default(),
                stock_scopes: Default::default(),
                version: 1,
                root: scope("root"),
                servers: (1..=6).map(server).collect(),
                scopes,
            },
            theme: Theme::General,
            steward: ServerId(1),
            tuning: Tuning::default(),
            tidy_step_rows: Setup::TIDY_STEP_ROWS,
            homes: (0..devices).map(|device| scope(SITES[device % 2])).collect(),
            first_shapes: 0,
            stock: Vec::new(),
            actions: Vec::new(),
            faults: Vec::new(),
            action_gap: Duration::ZERO,
            fault_gap: Duration::ZERO,
            changes: Vec::new(),
            change_gap: Duration::ZERO,
            turmoil_time: Duration::ZERO,
            has_standoff: false,
            has_disaster: false,
            has_desertion: false,
            famine: None,
            near_delay: Duration::from_micros(500),
            far_delay: Duration::from_millis(40),
            device_delay: Duration::from_millis(10),
            sync_time: Duration::from_millis(1),
        }
    }
}

/// About half of the kinds, some of them several times.
pub(crate) fn some_of<T: Copy>(kinds: &[T], dice: &mut Dice) -> Vec<T> {
    kinds.iter().flat_map(|&kind| std::iter::repeat_n(kind, dice.one_of([0, 0, 0, 1, 1, 3]))).collect()
}

pub(crate) fn scope(name: &str) -> Scope {
    name.parse().expect("the simulator's scopes have valid names")
}

fn draw_topology(servers: u16, dice: &mut Dice) -> Topology {
    let regions = dice.within(1..=3);
    let server = |id| {
        let region = format!("region-{}", dice.within(0..regions));
        (ServerId(id), ServerInfo { address: format!("server-{id}"), region })
    };
    let servers: BTreeMap<_, _> = (1..=servers).map(server).collect();
    let names = ["root"].iter().chain(&SITES[..dice.within(1..=SITES.len())]);
    let place =
        |name: &&str| (scope(name), dice.shuffled(servers.keys().copied()).into_iter().take(3).collect());
    Topology {
        incarnation: Incarnation::FIRST,
        roles: Default::default(),
        revoked: Default::default(),
        distrust: Default::default(),
        sealed_scopes: Default::default(),
        stock_scopes: Default::default(),
        version: 1,
        root: scope("root"),
        scopes: names.map(place).collect(),
        servers,
    }
}

fn draw_tuning(dice: &mut Dice) -> Tuning {
    let mut tuning = Tuning::default();
    let mut vary =
        |value: &mut u64, range| *value = if dice.percent(70) { dice.scale(range) } else { *value };
    vary(&mut tuning.tombstones, 1..=16);
    vary(&mut tuning.segment_bytes, 512..=16_384);
    vary(&mut tuning.log_bytes_min, 1..=32_768);
    vary(&mut tuning.log_bytes_max, 2048..=262_144);
    vary(&mut tuning.copy_bytes_per_s, 16_384..=1 << 20);
    tuning.log_bytes_max = tuning.log_bytes_max.max(2 * tuning.log_bytes_min);
    for (bytes, range) in [
        (&mut tuning.batch_bytes, 1..=2048),
        (&mut tuning.causes_bytes, 512..=8192),
        (&mut tuning.page_bytes, 256..=4096),
        (&mut tuning.recent_bytes, 64..=8192),
    ] {
        *bytes = if dice.percent(60) { dice.scale(range) as usize } else { *bytes };
    }
    tuning.seal_interval = dice.millis(1..=30);
    tuning.cut_interval = dice.millis(1..=200);
    tuning.ack_timeout = dice.millis(1..=40);
    tuning.degraded_wait = dice.millis(20..=300);
    tuning.probation = dice.millis(200..=4000);
    tuning.checkpoint_interval = dice.millis(100..=15_000);
    // Derived and not drawn, so that every seed goes on naming the same run.
    tuning.scrub_pause = tuning.checkpoint_interval;
    tuning.share_interval = tuning.cut_interval + 10 * tuning.seal_interval;
    if tuning.tombstones % 4 == 1 {
        tuning.device_time_ms_per_s = 4;
    }
    if tuning.copy_bytes_per_s < 1 << 20 {
        tuning.live_wait = Duration::from_micros(tuning.copy_bytes_per_s / 10_000);
        tuning.gate_lag = 15 * tuning.live_wait;
    }
    tuning.recall_wait = dice.millis(0..=600);
    tuning.recall_timeout = dice.millis(1500..=2500);
    tuning.offer_interval = dice.millis(10..=200);
    tuning.lease_customers = [1, 1, 2, 8][tuning.offer_interval.subsec_millis() as usize % 4];
    tuning.peer_timeout = dice.millis(700..=1500);
    tuning.scrub_bytes_per_s = tuning.copy_bytes_per_s;
    tuning
}
