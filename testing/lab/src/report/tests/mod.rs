//! Each figure's definition, tried on a few hand-made timings.

mod cheats;
mod dark;

use serde_json::json;

use super::*;
use crate::cluster::ServerTimings;
use crate::cluster::status::{Counters, Traffic};
use crate::timings::{Action, Answer, Holdings, HostTimings, ItemUnits, Reason, Source, Spell, Stranded};
use crate::workload::{Cause, Fault, Flash, Harm, Target, example};
use crate::world::{ActionId, DeviceIndex, ItemIndex, Job, Kind, Line, SiteIndex, World};

/// In the smoke workload this fault isolates devices. The other kills a server from 9 s to 14 s.
const ISOLATION: Cause = Cause::Fault(0);
const HOLDER: &str = "this life";

fn empty_run() -> Run {
    let mut workload = example("smoke");
    workload.flashes = vec![Flash {
        at_s: 1.0,
        for_s: 2.0,
        requests_per_s: 10.0,
        seats: 2,
        named_share: 0.5,
        sites: 2,
        gateways: 0,
    }];
    Run::new(World::new(workload, 1).unwrap(), vec![HostTimings::default()])
}

impl Run {
    fn report(&self) -> Report {
        Report::of(self, &Arrivals::new(self))
    }

    fn till(&self, site: usize, number: usize) -> DeviceIndex {
        self.world.fleet.devices_where(|device| device.is_till() && device.site == SiteIndex(site))[number]
    }

    fn seat(&self) -> ItemIndex {
        self.world.catalog.indices().find(|&item| self.world.catalog[item].seat.is_some()).unwrap()
    }

    /// A request for one line, which is answered and, if it got an item, received after 10 ms.
    fn ask(
        &mut self,
        device: DeviceIndex,
        kind: Kind,
        at_s: f64,
        line: Line,
        got: Option<ItemIndex>,
    ) -> &mut Action {
        let (answered_s, answer) =
            (at_s + 0.01, got.map_or(Answer::Refused(Reason::NoneNow), |_| Answer::Confirmed));
        let mut action =
            Action { issued_s: at_s, answer, answered_s, wanted: vec![line], ..Action::new(kind, at_s) };
        if let Some(item) = got {
            action.taken = vec![(item, 0)];
            (action.confirmed_s, action.received_s, action.confirmation_received_s) =
                (answered_s, answered_s, answered_s);
        }
        let actions = &mut self.devices[device.0 as usize].actions;
        actions.push(action);
        actions.last_mut().unwrap()
    }

    /// A confirmed sale that shows at all its site's gates after a wait.
    fn sell(&mut self, device: DeviceIndex, at_s: f64, wait_s: f64) -> &mut Action {
        let id = ActionId { device, number: self.device(device).actions.len() as u32 };
        let site = self.world.fleet[device].site;
        let gates = self
            .world
            .fleet
            .devices_where(|gate| gate.site == site && gate.job == Job::Gate { is_timed: true });
        for gate in gates.into_iter().filter(|_| wait_s.is_finite()) {
            self.devices[gate.0 as usize].sightings.push((id, (at_s + wait_s) as f32));
        }
        self.ask(device, Kind::Sale, at_s, Line::Item(ItemIndex(0)), Some(ItemIndex(0)))
    }

    fn isolate(&mut self, device: DeviceIndex, from_s: f64, until_s: f64, units: Vec<ItemUnits>) {
        let holdings = Some(Holdings { at_s: from_s, holder: HOLDER.into(), units });
        self.devices[device.0 as usize].spells.push(Spell { cause: ISOLATION, from_s, until_s, holdings });
    }
}

fn rounded(figure: figures::Figure) -> Option<f64> {
    figure.0.map(f64::round)
}

#[test]
fn what_was_not_measured_is_null_and_what_never_happened_is_the_largest_number() {
    let mut run = empty_run();
    assert!(run.report().figures()["tap_to_gate_p99_ms"].is_null());
    run.sell(run.till(0, 0), 4.0, f64::INFINITY);
    run.world.workload.faults.clear();
    assert_eq!(run.report().figures()["tap_to_gate_p99_ms"], f64::MAX);
}

#[test]
fn tap_to_gate_is_that_of_the_worst_site_however_small_its_share() {
    let mut run = empty_run();
    for _ in 0..500 {
        run.sell(run.till(0, 0), 5.0, 0.03);
    }
    run.sell(run.till(1, 0), 5.0, 0.4);
    assert_eq!(rounded(run.report().tap_to_gate_p50_ms), Some(400.0));
}

#[test]
fn a_sale_that_a_server_fault_catches_on_its_way_belongs_to_the_window() {
    let mut run = empty_run();
    run.sell(run.till(0, 0), 8.99, 1.5);
    run.sell(run.till(0, 0), 18.9, 0.7);
    run.sell(run.till(0, 0), 19.1, 0.05);
    let report = run.report();
    assert_eq!(rounded(report.fault_window_p99_ms), Some(1500.0));
    assert_eq!(rounded(report.tap_to_gate_p99_ms), Some(50.0));
}

#[test]
fn an_outage_is_judged_by_its_worst_seconds_and_its_last_sale() {
    let mut workload = example("region-down");
    (workload.fleet.devices, workload.catalog.items) = (240, 2000);
    let world = World::new(workload, 1).unwrap();
    let mut region = world.fleet.server_indices().map(crate::world::Node::Server).collect::<Vec<_>>();
    region.retain(|&server| world.fleet.region_of(server) == 0);
    let mut run = Run::new(world, vec![HostTimings { targets: vec![region], ..HostTimings::default() }]);
    let is_dark = |site: &usize| {
        run.targets()[0].contains(&crate::world::Node::Server(run.world.fleet.sites[*site].hosts[0]))
    };
    let (dark, others): (Vec<_>, Vec<_>) = (0..run.world.fleet.sites.len()).partition(is_dark);
    let (till, other) = (run.till(dark[0], 0), run.till(others[0], 0));
    run.sell(till, 30.99, 62.0).confirmation_received_s = 34.0;
    for _ in 0..500 {
        run.sell(till, 50.0, 41.0);
    }
    run.sell(other, 31.0, 2.0);
    run.sell(other, 60.0, 0.2);
    let report = run.report();
    let figures = [report.outage_receipt_p99_ms, report.other_regions_p99_ms, report.outage_visible_s];
    assert_eq!(figures.map(rounded), [Some(3000.0), Some(200.0), Some(3.0)]);
    let windows = [report.fault_window_p99_ms, report.hosted_fault_window_p99_ms];
    assert_eq!(windows.map(rounded), [Some(62_000.0), Some(2000.0)]);
    assert_eq!(empty_run().report().outage_receipt_p99_ms.0, None);
}

#[test]
fn a_returning_device_is_excused_only_until_its_backlog_has_receipts() {
    let mut run = empty_run();
    let till = run.till(0, 0);
    run.isolate(till, 4.0, 5.0, Vec::new());
    run.sell(till, 4.5, 2.0).received_s = 6.0;
    run.sell(till, 5.5, 0.9);
    run.sell(till, 6.5, 0.2);
    let report = run.report();
    assert_eq!(rounded(report.tap_to_gate_p99_ms), Some(200.0));
    assert_eq!(report.offline_fill.0, Some(1.0));
}

#[test]
fn a_refusal_is_false_only_if_the_unit_stays_unsold_for_five_more_seconds() {
    let mut run = empty_run();
    let (till, seat) = (run.till(0, 0), run.seat());
    for (at_s, got) in [(1.0, None), (6.0, None), (10.0, Some(seat)), (12.0, None)] {
        run.ask(till, Kind::Sale, at_s, Line::Item(seat), got);
    }
    assert_eq!(run.report().false_refusals.0, Some(0.25));
}

#[test]
fn a_refusal_is_not_false_while_the_unit_is_stranded() {
    let mut run = empty_run();
    let (till, seat) = (run.till(0, 0), run.seat());
    run.isolate(run.till(1, 0), 4.0, 16.0, vec![(seat, 0..1)]);
    run.ask(till, Kind::Sale, 5.0, Line::Item(seat), None);
    run.ask(till, Kind::Sale, 17.0, Line::Item(seat), None);
    assert_eq!(run.report().false_refusals.0, Some(0.5));
}

#[test]
fn what_is_stranded_is_what_was_granted_and_not_what_the_till_knew_of() {
    for (is_granted, false_refusals) in [(true, 0.0), (false, 1.0)] {
        let mut run = empty_run();
        let (till, away, seat) = (run.till(0, 0), run.till(1, 0), run.seat());
        // Either the grant was still on its way, or the till handed the seat back just in time.
        let seat_if = |is_held: bool| Vec::from_iter(is_held.then_some((seat, 0..1)));
        run.isolate(away, 4.0, 16.0, seat_if(!is_granted));
        let holders = [(HOLDER.into(), seat_if(is_granted))].into();
        run.hosts[0].stranded.push(Stranded { device: away, cause: ISOLATION, holders });
        run.ask(till, Kind::Sale, 5.0, Line::Item(seat), None);
        assert_eq!(run.report().false_refusals.0, Some(false_refusals));
    }
}

#[test]
fn a_flash_loser_is_one_who_asked_well_after_the_seat_had_gone() {
    let mut run = empty_run();
    let (till, section) = (run.till(0, 0), run.world.catalog.flash_sections[0][0]);
    let seat = run.world.catalog.sections[section as usize].seats[0];
    run.ask(till, Kind::Flash(0), 1.0, Line::AnySeat(section), Some(seat));
    run.ask(till, Kind::Flash(0), 1.2, Line::Item(seat), None).answered_s = 1.6;
    run.ask(till, Kind::Flash(0), 2.0, Line::Item(seat), None).answered_s = 2.03;
    let report = run.report();
    assert_eq!(report.flash_sold.0, Some(0.5));
    assert_eq!(
        (rounded(report.flash_winner_p99_ms), rounded(report.flash_loser_p99_ms)),
        (Some(400.0), Some(30.0))
    );
    assert_eq!(report.edits_per_s.0, Some(4.0 / 25.0));
}

/// A server that votes in a seam which takes 100 entries a second, and is sampled each second for so long.
fn steady_voter(scope: &str, seconds: u64) -> ServerTimings {
    let sample = |second: u64| {
        let seams = [json!({ "scope": scope, "condition": "leading", "entries": 100 * second })];
        let (counters, traffic) = (Counters::default(), Traffic::default());
        let status = json!({ "serving": true, "sessions": 0, "seams": seams, "counters": counters, "traffic": traffic });
        json!({ "at_s": second, "cpu_s": 0, "syncs": 0, "written_bytes": 0, "run": 1, "status": status })
    };
    let samples: Vec<_> = (0..=seconds).map(sample).collect();
    let timings =
        json!({ "server": 0, "samples": samples, "peak_resident_bytes": 0, "disk_bytes": 0, "exits": [] });
    serde_json::from_value(timings).unwrap()
}

#[test]
fn a_rush_on_a_busy_seam_is_not_free_and_one_that_was_not_sampled_to_its_end_has_no_figure() {
    let mut run = empty_run();
    for (seconds, entries) in [(25, Some(300.0)), (2, None)] {
        run.servers = vec![steady_voter(run.world.flash_scope(0), seconds)];
        assert_eq!(run.report().flash_seam_entries.0, entries);
    }
}

#[test]
fn a_rush_is_counted_at_the_stock_scope_that_sells_it() {
    let mut run = empty_run();
    run.servers = vec![steady_voter(run.world.fleet.stock_scopes.keys().next().unwrap(), 25)];
    assert_eq!(run.report().flash_seam_entries.0, Some(300.0));
}

#[test]
fn a_run_with_a_starved_server_is_never_a_pass() {
    for (starved_share, misses) in [(0.04, 0), (0.06, 1)] {
        let mut run = empty_run();
        run.servers = vec![steady_voter("tour", 25), steady_voter("tour", 25)];
        for sample in &mut run.servers[1].samples {
            let lost_s = sample.at_s * starved_share / 2.0;
            sample.starvation = Some(crate::machine::Starvation { queued_s: lost_s, stolen_s: lost_s });
        }
        let mut report = run.report();
        report.compare_with(&Default::default());
        assert_eq!(report.figures()["server_starved_share"], starved_share);
        assert_eq!(report.missed.len(), misses);
    }
}

#[test]
fn sales_are_classed_by_whether_they_waited_for_a_grant_and_slow_ones_by_their_longest_leg() {
    let mut run = empty_run();
    run.world.workload.faults.clear();
    run.sell(run.till(0, 0), 1.0, 0.125).has_claimed = Some(false);
    run.sell(run.till(1, 0), 6.0, 0.5).has_claimed = Some(true);
    let figures = run.report().figures();
    assert_eq!(figures["tap_to_gate_held_p99_ms"], 125.0);
    assert_eq!(figures["tap_to_gate_claimed_p99_ms"], 500.0);
    let legs = "100.00% of sales; longest leg: rights 0%, till 0%, receipt 0%, gate 100%";
    assert_eq!(figures["slow_sales_by_site"], json!([format!("site1: {legs}")]));
    assert_eq!(figures["slow_sales_by_time"], json!([format!("from 5 s: {legs}")]));
}

#[test]
fn the_table_has_each_action_with_its_waits_and_leaves_out_those_that_never_ended() {
    let mut run = empty_run();
    let till = run.till(1, 0);
    run.sell(till, 4.0, 0.3);
    run.ask(till, Kind::Sale, 5.0, Line::AnySeat(0), None);
    let mut text = Vec::new();
    table::write(&run, &mut text).unwrap();
    let text = String::from_utf8(text).unwrap();
    let sold = format!("1,0,{},Sale,4000,0,Confirmed,10,10,10,300,300,,Assortment,,0,", till.0);
    let refused = format!("1,0,{},Sale,5000,0,Refused(NoneNow),10,,,,,,Assortment,,s0,true", till.0);
    assert_eq!(text.lines().skip(1).collect::<Vec<_>>(), [sold, refused]);
    let by_host = run.report().figures()["slow_sales_by_host"].to_string();
    assert!(by_host.contains("host 0: 100.00% of sales"), "{by_host}");
}
