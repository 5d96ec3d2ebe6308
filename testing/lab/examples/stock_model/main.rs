//! Tries the stock policy on a whole workload, in one thread and in simulated time.
//!
//! `cargo run --release -p seamline-lab --example stock_model -- workloads/brightwater.toml [SEED]`
//!
//! The world is the lab's, and the tills' and the seams' decisions are the production code's. All between them is a
//! fixed delay, so this shows what the policy and distance do, and nothing of load. Of the faults, only isolation
//! is played. There are no flash sales and no backlog, and a seat is just taken or not.
//!
//! `shop` plays the tills, `seams` plays the leaders, and `score` works out the figures. It is an example, and no command
//! of the lab, because only as such can it link the server's decisions while the lab itself links none of the server.

// The device library keeps its escrow private, so the source is compiled in here a second time.
#[allow(dead_code, unused_imports, reason = "the device library uses the rest")]
#[path = "../../../../crates/device/src/wallet/rights/mod.rs"]
mod rights;
mod score;
mod seams;
mod shop;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use seamline_core::rights::{Claim, ClaimId, Refusal, Right};
use seamline_core::{Dot, Edit, Moment, Scope};
use seamline_device::Error;
use seamline_lab::workload::{Harm, Workload};
use seamline_lab::world::{DeviceIndex, Kind, Node, World};

use crate::score::Score;
use crate::seams::Seams;
use crate::shop::Shop;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP_MS: u64 = 10;
/// Tills come on duty over the first half of this time, before the clock starts.
const SETUP_MS: u64 = 30_000;

/// Something that arrives at a till.
enum Input {
    Start,
    Customer(Kind),
    Granted(Box<Right>),
    Recalled(Box<Right>),
    Refused(ClaimId, Refusal),
    Wake,
    Connected(bool),
}

enum Event {
    Till(DeviceIndex, Input),
    /// At a seam, with the device's own claim.
    Claim(Scope, DeviceIndex, Box<Claim>),
    /// A return or a notice is in the cut of the seam that it is for.
    Row(Dot, Box<Edit>),
}

/// What is on its way, by the step in which it arrives.
#[derive(Default)]
struct Agenda {
    now_ms: u64,
    steps: BTreeMap<u64, Vec<Event>>,
}

impl Agenda {
    fn now(&self) -> Moment {
        Moment(Duration::from_millis(self.now_ms))
    }

    fn after(&mut self, delay_ms: u64, event: Event) {
        self.steps.entry((self.now_ms + delay_ms.max(1)).div_ceil(STEP_MS)).or_default().push(event);
    }
}

fn clock_ms(at_s: f64) -> u64 {
    SETUP_MS + (at_s * 1000.0) as u64
}

/// Puts the workload's outages on the agenda, and returns the start and the length of the first.
fn plan_outages(world: &World, agenda: &mut Agenda) -> Option<(u64, f64)> {
    let (mut targets, mut first) = (BTreeMap::new(), None);
    let faults = world.workload.faults.iter().enumerate();
    for (index, fault) in faults.filter(|(_, fault)| fault.harm == Harm::Isolate && !fault.target.is_server())
    {
        let nodes = world.aim(index, &targets, &BTreeMap::new());
        let until_s = fault.until_s(world.workload.duration_s).min(world.workload.duration_s);
        for &node in &nodes {
            let Node::Device(device) = node else { continue };
            agenda.after(clock_ms(fault.at_s), Event::Till(device, Input::Connected(false)));
            agenda.after(clock_ms(until_s), Event::Till(device, Input::Connected(true)));
        }
        first = first.or(Some((clock_ms(fault.at_s), until_s - fault.at_s)));
        targets.insert(index, nodes);
    }
    first
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let mut workload = Workload::read(Path::new(&arguments.next().context("name a workload")?))?;
    workload.seed = arguments.next().map_or(Ok(workload.seed), |seed| seed.parse())?;
    workload.flashes.clear();
    let world = World::new(workload, 1)?;

    let (mut agenda, mut seams, mut score) = (Agenda::default(), Seams::new(&world), Score::new(&world));
    let mut shop = Shop::new(&world);
    let tills = world.fleet.devices_where(|device| device.is_till());
    for &till in &tills {
        // Site by site, as in the lab.
        agenda.after(
            SETUP_MS / 2 * u64::from(till.0) / world.fleet.devices.len() as u64,
            Event::Till(till, Input::Start),
        );
    }
    let outage = plan_outages(&world, &mut agenda);
    for step in 0..clock_ms(world.workload.duration_s) / STEP_MS {
        agenda.now_ms = step * STEP_MS;
        if let Some((_, for_s)) = outage.filter(|(at_ms, _)| at_ms / STEP_MS == step) {
            score.begin_outage(shop.lines_per_s(), for_s);
        }
        for event in agenda.steps.remove(&step).unwrap_or_default() {
            match event {
                Event::Till(till, input) => shop.take(till, input, &mut agenda, &mut score, &seams),
                Event::Claim(scope, till, claim) => seams.take_claim(scope, till, *claim),
                Event::Row(dot, edit) => seams.take_row(dot, *edit),
            }
        }
        seams.decide(&mut agenda);
        score.judge_refusals(agenda.now_ms);
    }
    score.print(seams.claims);
    Ok(())
}
