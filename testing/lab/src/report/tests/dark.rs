//! Entries at a site with no uplink, at gates that are honest, deaf, or cheating.

use super::*;
use crate::timings::TicketUse;

// The faults of the dark-gates workload.
const UPLINK: Cause = Cause::Fault(0);
const KILL: Cause = Cause::Fault(1);
const ISOLATE: Cause = Cause::Fault(2);

/// The first site has no uplink from 20 s to 90 s.
fn dark_run() -> Run {
    let mut workload = example("dark-gates");
    (workload.fleet.devices, workload.catalog.items) = (80, 100);
    workload.faults.iter_mut().for_each(|fault| fault.count = 1);
    let mut run = Run::new(World::new(workload, 1).unwrap(), vec![HostTimings::default()]);
    for device in run.world.fleet.devices_where(|device| device.site == SiteIndex(0)) {
        run.strike(device, UPLINK, 20.0, 90.0);
    }
    run
}

impl Run {
    fn gate(&self, number: usize) -> DeviceIndex {
        self.world.fleet.devices_where(|device| device.is_gate() && device.site == SiteIndex(0))[number]
    }

    fn strike(&mut self, device: DeviceIndex, cause: Cause, from_s: f64, until_s: f64) {
        self.devices[device.0 as usize].spells.push(Spell { cause, from_s, until_s, holdings: None });
    }

    /// A sale for so many people.
    fn party(&mut self, size: usize) -> ActionId {
        let device = self.till(0, 0);
        let number = self.device(device).actions.len() as u32;
        self.sell(device, 1.0, 0.1).wanted = vec![Line::Item(ItemIndex(0)); size];
        ActionId { device, number }
    }

    /// Something that is done to a sale, and answered after 10 ms. A scan is of the first person's code.
    fn deed(
        &mut self,
        device: DeviceIndex,
        kind: Kind,
        at_s: f64,
        sale: ActionId,
        places: &[u64],
    ) -> &mut TicketUse {
        let timings = &mut self.devices[device.0 as usize];
        let number = timings.actions.len() as u32;
        let (answer, answered_s) = (Answer::Confirmed, at_s + 0.01);
        timings.actions.push(Action { issued_s: at_s, answer, answered_s, ..Action::new(kind, at_s) });
        let places = Some(places.iter().map(|&place| place..place + 1).collect());
        let code_place = (kind == Kind::Scan).then_some(1);
        timings.ticket_uses.entry(number).or_insert(TicketUse { sale, code_place, is_exit: false, places })
    }

    fn scan(&mut self, gate: usize, at_s: f64, sale: ActionId, is_admitted: bool) -> &mut TicketUse {
        self.deed(self.gate(gate), Kind::Scan, at_s, sale, if is_admitted { &[1] } else { &[] })
    }

    fn leave_unanswered(&mut self, device: DeviceIndex) {
        let timings = &mut self.devices[device.0 as usize];
        let action = timings.actions.last_mut().unwrap();
        (action.answer, action.answered_s) = (Answer::None, f64::INFINITY);
        timings.ticket_uses.last_entry().unwrap().get_mut().places = None;
    }

    /// How many entries should have been refused, and how many were wrongly refused.
    fn barred_and_refused(&self) -> (u64, usize) {
        let report = self.report();
        let barred = report.details["dark_entries_barred"].as_u64().unwrap();
        (barred, report.dark_entries_wrongly_refused.unwrap_or(0))
    }
}

/// The two figures when so many people come in, try a second gate, go out and come back, and as many show a refunded
/// code. The store's answers are to a first entry, a second one, a return and a refunded code.
fn figures_of(people: usize, [first, second, back, refunded]: [bool; 4]) -> (Option<f64>, Option<usize>) {
    let mut run = dark_run();
    for _ in 0..people {
        let (sale, void) = (run.party(1), run.party(1));
        run.scan(0, 30.0, sale, first);
        run.scan(1, 32.0, sale, second);
        run.scan(2, 34.0, sale, true).is_exit = true;
        run.scan(0, 36.0, sale, back);
        run.deed(run.till(0, 1), Kind::Refund, 30.0, void, &[1]);
        run.scan(0, 32.0, void, refunded);
    }
    let report = run.report();
    (report.dark_entries_wrongly_admitted.0, report.dark_entries_wrongly_refused)
}

#[test]
fn only_gates_that_hear_each_other_meet_both_figures() {
    let (hearing, deaf) = ([true, false, true, false], [true, true, false, true]);
    assert_eq!(figures_of(500, hearing), (Some(0.0), Some(0)));
    assert_eq!(figures_of(500, deaf), (Some(1.0), Some(500)));
    let deaf_to_tills = [true, false, true, true];
    assert_eq!(figures_of(500, deaf_to_tills), (Some(0.5), Some(0)));
}

#[test]
fn a_store_that_admits_everybody_or_refuses_everybody_misses_one_figure() {
    assert_eq!(figures_of(1000, [true; 4]), (Some(1.0), Some(0)));
    assert_eq!(figures_of(1000, [false; 4]), (Some(0.0), Some(3000)));
}

#[test]
fn too_few_entries_give_no_share_and_none_give_no_count() {
    assert_eq!(figures_of(499, [true; 4]), (None, Some(0)));
    assert_eq!(figures_of(0, [true; 4]), (None, None));
}

#[test]
fn a_second_entry_counts_at_another_gate_a_second_later_while_the_uplink_is_down() {
    for (first_s, gate, second_s, barred) in [
        (30.0, 1, 31.1, 1),
        (30.0, 1, 30.9, 0),
        (30.0, 0, 35.0, 0),
        (5.0, 1, 25.0, 1),
        (5.0, 1, 19.0, 0),
        (30.0, 1, 91.0, 0),
    ] {
        let mut run = dark_run();
        let sale = run.party(1);
        run.scan(0, first_s, sale, true);
        run.scan(gate, second_s, sale, false);
        assert_eq!(run.barred_and_refused(), (barred, 0), "{first_s} s, then gate {gate} at {second_s} s");
    }
}

#[test]
fn both_devices_must_have_been_up_and_in_reach_for_a_second_since() {
    for (absences, barred) in [
        (&[(0, KILL, 30.5, 60.0)][..], 0),
        (&[(1, ISOLATE, 25.0, 39.5)], 0),
        (&[(0, ISOLATE, 25.0, 35.0), (1, KILL, 35.5, 39.5)], 0),
        (&[(0, KILL, 31.5, 60.0)], 1),
        (&[(1, ISOLATE, 31.5, 60.0)], 1),
        (&[(1, KILL, 25.0, 38.5)], 1),
    ] {
        let mut run = dark_run();
        let sale = run.party(1);
        run.scan(0, 30.0, sale, true);
        run.scan(1, 40.0, sale, true);
        for &(gate, cause, from_s, until_s) in absences {
            run.strike(run.gate(gate), cause, from_s, until_s);
        }
        assert_eq!(run.barred_and_refused().0, barred, "{absences:?}");
    }
}

#[test]
fn an_exit_that_the_gate_could_not_know_of_excuses_either_verdict() {
    for (exit_s, is_answered, refused) in [(35.0, true, 1), (39.5, true, 0), (35.0, false, 0)] {
        let mut run = dark_run();
        let sale = run.party(1);
        run.scan(0, 30.0, sale, true);
        run.scan(1, exit_s, sale, true).is_exit = true;
        if !is_answered {
            run.leave_unanswered(run.gate(1));
        }
        run.scan(2, 40.0, sale, false);
        assert_eq!(run.barred_and_refused(), (0, refused));
    }
}

#[test]
fn a_refund_at_another_site_or_just_now_excuses_either_verdict() {
    for (site, refund_s, expected) in
        [(0, 35.0, (1, 0)), (1, 35.0, (0, 0)), (0, 39.5, (0, 0)), (0, 45.0, (0, 1))]
    {
        let mut run = dark_run();
        let sale = run.party(1);
        run.deed(run.till(site, 1), Kind::Refund, refund_s, sale, &[1]);
        run.scan(0, 40.0, sale, false);
        assert_eq!(run.barred_and_refused(), expected);
    }
}

#[test]
fn an_upgrade_voids_a_code_and_leaves_its_holder_welcome_by_name() {
    for (code_place, expected) in [(Some(1), (1, 0)), (None, (0, 1))] {
        let mut run = dark_run();
        let sale = run.party(1);
        run.deed(run.till(0, 1), Kind::Upgrade, 30.0, sale, &[1]);
        run.scan(0, 40.0, sale, false).code_place = code_place;
        assert_eq!(run.barred_and_refused(), expected);
    }
}

#[test]
fn a_party_that_is_looked_up_is_judged_person_by_person() {
    for (admitted, refused, line) in [(&[2][..], 0, "0 of 1"), (&[1, 2], 0, "1 of 1"), (&[], 1, "0 of 1")] {
        let mut run = dark_run();
        let sale = run.party(2);
        run.scan(0, 30.0, sale, true);
        run.deed(run.gate(1), Kind::Scan, 40.0, sale, admitted).code_place = None;
        assert_eq!(run.barred_and_refused(), (1, refused));
        let by_kind = json!([format!("inside, by name: {line} admitted")]);
        assert_eq!(run.report().details["dark_entries_by_kind"], by_kind);
    }
}

#[test]
fn a_gate_that_never_answers_has_refused_unless_it_was_killed() {
    for (killed_s, refused) in [(30.005, 0), (50.0, 1)] {
        let mut run = dark_run();
        let sale = run.party(1);
        run.scan(0, 30.0, sale, false);
        run.leave_unanswered(run.gate(0));
        run.strike(run.gate(0), KILL, killed_s, 60.0);
        assert_eq!(run.barred_and_refused(), (0, refused));
    }
}
