//! Kinds of run. Most of what chance can find, it finds in the general ones. The others each go where it seldom does.
//!
//! A theme has a billion seeds of its own, so a new one changes no run that was there before.

use std::num::NonZeroUsize;

use seamline_core::{ServerId, ServerInfo};
use seamline_server::Tuning;

use crate::dice::Dice;
use crate::oracle::Stock;
use crate::plan::{Plan, STOCK_SCOPES, scope, some_of};
use crate::workload::Action;
use crate::world::{AccessChange, Change, Eclipse, Fault, Siege};

const SEEDS_PER_THEME: u64 = 1_000_000_000;

/// What a run is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Theme {
    /// Nothing in particular.
    General,
    /// An operator also changes roles and revokes devices.
    Access,
    /// Devices catch up in small pieces while their rows are overwritten, and are chased from host to host meanwhile.
    Chase,
    /// A seam is forced on one side of a partition, while the other side removes its new voter. Its script is `ousting`.
    Ousting,
    /// A dishonest device uploads different groups under one name. The hosts must come to agree by themselves.
    Forgery,
    /// The cluster is restored, and then every device is, from a copy that has groups which the cluster lost.
    Twins,
    /// Servers restart often and the floor rises quickly, so that many lanes end below it.
    Churn,
    /// Several servers come back with old or empty disks at once, while the others are paused.
    Revival,
    /// Power cuts, a server that never comes back, and an operator who vouches for the others. Then every log rots.
    Outage,
    /// Stock scopes keep the root's items. They are added, moved, forced and restored like any scope.
    StockScopes,
    /// Tills and gates of one site sell passes, refund places and admit people, with the ticket layer's own code.
    Tickets,
    /// Seams that keep items are forced during a partition. Its script is `usurping`.
    Usurping,
    /// A restored cluster is changed, forced and restored again. Its script is `afterlife`.
    Afterlife,
    /// Faults that outlast every timeout, many of them one-way, under bursts of load.
    Siege,
    /// So many servers that batches go to the far ones in bundles, under such faults too.
    Crowd,
    /// The library's rarer calls, by devices whose role is limited as the shipped ones are. Some are salvaged.
    Sundry,
    /// The cluster is changed while it is backed up, restored onto other hosts, and changed again.
    Upheaval,
    /// As for tickets, while the cluster is changed, and restored with nothing lost.
    Festival,
    /// As in an upheaval, while roles change and devices are revoked, under long faults too.
    Purge,
    /// One device expires, one moves to another home, and one is stolen and discarded. Its script is `parting`.
    Parting,
    /// Devices have links of 2 to 1,000 kbit/s, first amid faults and then with large groups. Its script is `thinning`.
    Thin,
    /// Whole regions are down, cut off or flapping, and their devices park at far hosts. Its script is `darkness`.
    Regions,
    /// Most devices' rights end with the run. They are often killed, and their copies run beside them.
    Browsers,
    /// A region is lost for good, and given up. Its script is `abandonment`.
    Abandonment,
}

impl Theme {
    const ALL: [Self; 24] = [
        Self::General,
        Self::Access,
        Self::Chase,
        Self::Ousting,
        Self::Forgery,
        Self::Twins,
        Self::Churn,
        Self::Revival,
        Self::Outage,
        Self::StockScopes,
        Self::Tickets,
        Self::Usurping,
        Self::Afterlife,
        Self::Siege,
        Self::Crowd,
        Self::Sundry,
        Self::Upheaval,
        Self::Festival,
        Self::Purge,
        Self::Parting,
        Self::Thin,
        Self::Regions,
        Self::Browsers,
        Self::Abandonment,
    ];

    /// The first of its seeds.
    pub fn first_seed(self) -> u64 {
        self as u64 * SEEDS_PER_THEME
    }

    pub(crate) fn of(seed: u64) -> Self {
        Self::ALL[(seed / SEEDS_PER_THEME) as usize % Self::ALL.len()]
    }

    pub(crate) fn draw_plan(self, dice: &mut Dice) -> Plan {
        let mut plan = Plan { theme: self, ..Plan::draw(dice) };
        match self {
            Self::General => {}
            Self::Access => add_access_changes(&mut plan),
            Self::Chase => add_chase(&mut plan, dice),
            Self::Ousting => plan = plan.in_two_regions(),
            Self::Forgery if dice.percent(25) => plan = Plan { has_desertion: true, ..plan.in_two_regions() },
            Self::Forgery => {}
            Self::Twins => plan = Plan { has_disaster: true, ..plan.in_two_regions() },
            Self::Churn => plan = with_churn(plan, dice),
            Self::Revival => plan = for_revival(plan, dice),
            Self::Outage => plan = with_outages(plan),
            Self::StockScopes => add_stock_scopes(&mut plan, dice),
            Self::Tickets => plan = for_tickets(plan, dice),
            Self::Usurping => plan = Plan { has_disaster: false, ..with_keepers(plan, dice) },
            Self::Afterlife => plan = Plan { has_disaster: true, ..with_keepers(plan, dice) },
            Self::Siege => plan = with_sieges(plan, dice),
            Self::Crowd => plan = for_crowd(with_sieges(plan, dice), dice),
            Self::Sundry => plan = with_sundries(plan, dice),
            Self::Upheaval => plan = with_upheaval(plan, dice),
            Self::Festival => plan = for_festival(plan, dice),
            Self::Purge => plan = for_purge(plan, dice),
            Self::Parting => plan = for_parting(plan, dice),
            Self::Thin => plan = widened(plan, dice),
            Self::Regions => plan = with_regions(plan, dice),
            Self::Browsers => plan = for_browsers(plan, dice),
            Self::Abandonment => plan = crate::abandonment::draw_plan(plan, dice),
        }
        plan
    }
}

/// Any server may be the one that stays, and one run in four has the tuning that is shipped.
fn widened(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = if plan.topology.servers.len() < 3 { plan.in_two_regions() } else { plan };
    plan.steward = ServerId(dice.within(1..=plan.topology.servers.len() as u16));
    if dice.percent(25) {
        plan.tuning = Tuning::default();
    }
    plan
}

/// The floor rises quickly, so that it passes whoever is cut off.
fn with_sieges(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = widened(plan, dice);
    plan.faults = dice.shuffled(plan.faults).into_iter().take(dice.one_of([0, 2, 8])).collect();
    plan.faults.extend(Siege::ALL.map(Fault::Siege));
    plan.fault_gap = dice.millis(2000..=10_000);
    plan.turmoil_time = dice.millis(15_000..=45_000);
    plan.action_gap = dice.millis(100..=1000);
    if dice.percent(70) {
        plan.tuning.checkpoint_interval = dice.millis(200..=2000);
        plan.tuning.segment_bytes = dice.scale(512..=4096);
        plan.tuning.log_bytes_min = dice.scale(1..=2048);
        plan.tuning.log_bytes_max = dice.scale(4096..=32_768);
        plan.tuning.seal_interval = dice.millis(1..=10);
    }
    plan
}

/// Mostly three regions, each with a site, and some with a stock scope. Half of the runs have logs so small that the floor passes a region.
fn with_regions(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = if dice.percent(75) { plan.in_three_regions() } else { plan.in_two_regions() };
    let scopes = Vec::from_iter(plan.topology.scopes.keys().copied());
    for stock in &mut plan.stock {
        stock.scope = dice.pick(&scopes).filter(|_| dice.percent(30)).unwrap_or(stock.scope);
    }
    if dice.percent(70) {
        plan.stock.push(Stock::draw_dealt(plan.stock.len(), &plan.topology, dice));
        plan.actions.extend(Action::LIMITED.into_iter().chain([Action::Sell; 4]));
        let sites = dice.shuffled(plan.topology.sites());
        for (name, site) in STOCK_SCOPES[..dice.within(0..STOCK_SCOPES.len())].iter().zip(sites) {
            plan.topology.scopes.insert(scope(name), plan.topology.scopes[&site].clone());
            plan.topology.stock_scopes.insert(scope(name));
        }
    }
    plan.faults = dice.shuffled(plan.faults).into_iter().take(dice.one_of([0, 3, 12])).collect();
    plan.faults.extend(Eclipse::ALL.map(Fault::Eclipse));
    plan.faults.extend(some_of(&[Fault::Ambush, Fault::DeviceWiped, Fault::DeviceKilled], dice));
    plan.fault_gap = dice.millis(500..=6000);
    plan.turmoil_time = dice.millis(10_000..=30_000);
    plan.action_gap = dice.millis(60..=400);
    if dice.percent(50) {
        plan.tuning.checkpoint_interval = dice.millis(200..=2000);
        plan.tuning.segment_bytes = dice.scale(512..=4096);
        plan.tuning.log_bytes_min = dice.scale(1..=2048);
        plan.tuning.log_bytes_max = dice.scale(4096..=32_768);
    }
    Plan { famine: None, ..plan }
}

fn for_browsers(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = widened(plan, dice);
    plan.stock.push(Stock::draw_dealt(plan.stock.len(), &plan.topology, dice));
    plan.actions.extend(Action::LIMITED.into_iter().chain([Action::Sell, Action::StockUp].repeat(2)));
    plan.faults
        .extend([Fault::DeviceCopied, Fault::DeviceKilled, Fault::Offline].repeat(plan.faults.len() / 4 + 1));
    plan
}

/// Five regions of three. The scopes stay where they were.
fn for_crowd(mut plan: Plan, dice: &mut Dice) -> Plan {
    let info =
        |id: u16| ServerInfo { address: format!("server-{id}"), region: format!("region-{}", (id - 1) / 3) };
    plan.topology.servers = (1..=15).map(|id| (ServerId(id), info(id))).collect();
    plan.fault_gap = dice.millis(500..=4000);
    Plan { turmoil_time: dice.millis(6000..=15_000), famine: None, has_disaster: false, ..plan }
}

fn with_sundries(plan: Plan, dice: &mut Dice) -> Plan {
    use Action::*;
    let mut plan = widened(plan, dice);
    plan.topology.roles = AccessChange::limited_roles(dice);
    plan.stock.push(Stock::draw(plan.stock.len(), &[plan.topology.root, plan.homes[0]], dice));
    plan.actions.extend([
        Create,
        Create,
        Rehearse,
        ForecastByRate,
        RestockTwice,
        Abandon,
        Defer,
        Defer,
        StockUp,
    ]);
    plan.actions.extend([Sell; 3]);
    plan.faults.extend(some_of(&[Fault::DeviceSalvaged, Fault::Siege(Siege::Confined)].repeat(2), dice));
    // That may undo the root's latest changes, and with them an edition that devices have committed under.
    plan.changes.retain(|&change| change != Change::ForceRashly);
    // A salvaged device's uploads wait until all hosts of its home are in touch.
    plan.has_standoff &= !plan.faults.contains(&Fault::DeviceSalvaged);
    plan
}

fn with_upheaval(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = widened(plan, dice);
    plan.changes = some_of(&Change::ALL, dice);
    plan.changes.retain(|&change| change != Change::ForceRashly);
    plan.changes.extend([Change::Move; 2]);
    if dice.percent(30) {
        add_stock_scopes(&mut plan, dice);
    }
    Plan { has_disaster: true, ..plan }
}

fn for_purge(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = with_upheaval(plan, dice);
    add_access_changes(&mut plan);
    plan.faults.extend(dice.shuffled(Siege::ALL.map(Fault::Siege)).into_iter().take(2));
    plan
}

/// There are devices to spare, and the cluster is not changed.
fn for_parting(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = widened(plan, dice);
    plan.homes.extend([plan.homes[0]; 2]);
    plan.stock.push(Stock::draw_dealt(plan.stock.len(), &plan.topology, dice));
    plan.actions.extend(Action::LIMITED.into_iter().chain([Action::Sell, Action::StockUp]));
    // The first two have devices make sales, whatever has become of them.
    plan.faults.retain(|fault| !matches!(fault, Fault::Amnesia | Fault::Succession | Fault::DeviceGone));
    let turmoil_time = plan.turmoil_time.min(dice.millis(2000..=8000));
    Plan { changes: Vec::new(), famine: None, has_disaster: false, turmoil_time, ..plan }
}

/// A new site would bring a device that is no till of this one.
fn for_festival(plan: Plan, dice: &mut Dice) -> Plan {
    let mut changes = some_of(&Change::ALL, dice);
    changes.retain(|change| !matches!(change, Change::ForceRashly | Change::AddScope));
    Plan { changes, has_disaster: dice.percent(70), ..for_tickets(widened(plan, dice), dice) }
}

fn add_access_changes(plan: &mut Plan) {
    plan.topology.roles = AccessChange::first_roles();
    // That may undo the root's latest changes, and with them an edition that devices have committed under.
    plan.changes.retain(|&change| change != Change::ForceRashly);
    plan.changes.extend(AccessChange::ALL.map(Change::Access));
}

/// The floor waits for every server, so the faults leave gaps.
fn with_churn(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = if plan.topology.servers.len() < 3 { plan.in_two_regions() } else { plan };
    plan.faults.extend(vec![Fault::ServerKilled; plan.faults.len() / 4 + 1]);
    plan.faults.extend([Fault::ServerRolledBack; 4]);
    plan.fault_gap = dice.millis(700..=4000);
    plan.turmoil_time = dice.millis(15_000..=30_000);
    plan.action_gap = dice.millis(60..=200);
    plan.tuning.checkpoint_interval = dice.millis(100..=800);
    plan
}

/// Every run has a dealt item, and most of the others are the root's too.
fn add_stock_scopes(plan: &mut Plan, dice: &mut Dice) {
    let root = plan.topology.root;
    plan.stock.iter_mut().filter(|_| dice.percent(70)).for_each(|stock| stock.scope = root);
    plan.stock.push(Stock::draw_dealt(plan.stock.len(), &plan.topology, dice));
    plan.actions.extend(Action::LIMITED.into_iter().chain([Action::Sell; 4]));
    for name in &STOCK_SCOPES[..dice.within(1..STOCK_SCOPES.len())] {
        let hosts = dice.shuffled(plan.topology.servers.keys().copied()).into_iter().take(3).collect();
        plan.topology.scopes.insert(scope(name), hosts);
        plan.topology.stock_scopes.insert(scope(name));
    }
    if !plan.changes.is_empty() {
        plan.changes.push(Change::AddStockScope);
    }
    plan.has_disaster = dice.percent(35);
}

/// The root or a stock scope has a dealt item, and sites may have items of their own. Only a script changes the cluster.
fn with_keepers(plan: Plan, dice: &mut Dice) -> Plan {
    let mut plan = Plan { changes: Vec::new(), ..plan.in_two_regions() };
    let (root, scopes) = (plan.topology.root, Vec::from_iter(plan.topology.scopes.keys().copied()));
    plan.stock.iter_mut().for_each(|stock| stock.scope = dice.pick(&scopes).unwrap_or(root));
    plan.stock.push(Stock::draw_dealt(plan.stock.len(), &plan.topology, dice));
    plan.actions.extend(Action::LIMITED.into_iter().chain([Action::Sell; 4]));
    if dice.percent(50) {
        plan.topology.scopes.insert(scope(STOCK_SCOPES[0]), plan.topology.scopes[&root].clone());
        plan.topology.stock_scopes.insert(scope(STOCK_SCOPES[0]));
    }
    plan
}

/// The apps' own traffic sells nothing, so that every unit that is sold has a ticket.
fn for_tickets(mut plan: Plan, dice: &mut Dice) -> Plan {
    let home = plan.homes[0];
    // These make sales of their own.
    plan.faults.retain(|fault| !matches!(fault, Fault::Amnesia | Fault::Succession));
    plan.faults.extend(vec![Fault::Offline; plan.faults.len() / 2 + 1]);
    Plan {
        homes: vec![home; dice.within(3..=5)],
        stock: vec![Stock::draw(0, &[home, plan.topology.root], dice)],
        actions: vec![Action::Edit],
        changes: Vec::new(),
        turmoil_time: dice.millis(8000..=20_000),
        ..plan
    }
}

fn with_outages(plan: Plan) -> Plan {
    let mut plan = if plan.topology.servers.len() < 3 { plan.in_two_regions() } else { plan };
    plan.faults.extend(vec![Fault::Blackout; plan.faults.len() / 4 + 1]);
    plan.changes = vec![Change::LoseServer, Change::Vouch, Change::Vouch, Change::Vouch];
    plan
}

/// Logs keep their usual length, so a server that was left alone still has all that the old disks lack.
fn for_revival(plan: Plan, dice: &mut Dice) -> Plan {
    let tuning = Tuning { checkpoint_interval: dice.millis(100..=800), ..Tuning::default() };
    Plan { tuning, stock: Vec::new(), ..plan.in_two_regions() }
}

/// The devices share a home and their shapes, so whichever host one turns to has the recent changes in memory.
fn add_chase(plan: &mut Plan, dice: &mut Dice) {
    plan.homes = vec![plan.homes[0]; dice.within(4..=7)];
    plan.first_shapes = dice.within(3..=8);
    plan.actions.extend([Action::Burst; 4]);
    plan.action_gap = dice.millis(20..=150);
    plan.turmoil_time = plan.turmoil_time.min(plan.action_gap * 100);
    plan.faults.truncate(dice.one_of([0, 0, 4, usize::MAX]));
    plan.faults.extend(vec![Fault::Chase; 2 * plan.faults.len() + 1]);
    plan.fault_gap = dice.millis(30..=300);
    // The further apart the hosts are, the older the cut of one that another's bookmark includes.
    plan.near_delay = dice.millis(8..=100);
    plan.device_delay = dice.millis(1..=16);
    plan.tuning.seal_interval = dice.millis(1..=8);
    plan.tuning.cut_interval = dice.millis(1..=30);
    plan.tuning.page_bytes = dice.scale(256..=1024) as usize;
    plan.tuning.recent_bytes = dice.scale(1024..=65_536) as usize;
    plan.tuning.batch_bytes = dice.scale(1..=512) as usize;
    plan.tidy_step_rows = NonZeroUsize::MIN.saturating_add(dice.one_of([0, 0, 1, 7]));
}
