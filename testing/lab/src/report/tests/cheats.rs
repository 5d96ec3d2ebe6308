//! Each test is of one way to make a figure look good with a worse store, and of the figure that catches it.

use std::ops::Range;

use super::*;

/// The unseated item that the customers want.
const SHIRT: ItemIndex = ItemIndex(0);
const QUICK_S: f64 = 0.05;

/// A run of 100 s with so many shirts, whose only fault is the isolation.
fn shop(shirts: u64) -> Run {
    let mut run = empty_run();
    run.world.workload.duration_s = 100.0;
    run.world.workload.faults.truncate(1);
    let item = &mut run.world.catalog.items[0];
    item.stock = shirts;
    item.seat = None;
    run
}

/// A customer every 10 ms, each with a number.
fn customers(numbers: Range<u64>) -> impl Iterator<Item = (u64, f64)> {
    numbers.map(|number| (number, 5.0 + number as f64 / 100.0))
}

impl Run {
    fn sell_shirt(&mut self, till: DeviceIndex, at_s: f64, unit: u64, wait_s: f64) -> &mut Action {
        let sale = self.sell(till, at_s, wait_s);
        sale.taken = vec![(SHIRT, unit)];
        sale
    }

    fn refuse_shirt(&mut self, till: DeviceIndex, at_s: f64) -> &mut Action {
        self.ask(till, Kind::Sale, at_s, Line::Item(SHIRT), None)
    }

    fn hide_shirt(&mut self, till: DeviceIndex, at_s: f64) {
        let customer = Action::turned_away(Kind::Sale, at_s, SHIRT, Source::Assortment);
        self.devices[till.0 as usize].turned_away.push(customer);
    }

    fn refund_shirt(&mut self, till: DeviceIndex, at_s: f64, unit: u64) -> &mut Action {
        let refund = self.ask(till, Kind::Refund, at_s, Line::Item(SHIRT), Some(SHIRT));
        refund.wanted.clear();
        refund.taken.clear();
        refund.returned = vec![(ActionId { device: till, number: unit as u32 }, SHIRT, unit)];
        refund
    }
}

fn is_for_ever(figure: figures::Figure) -> bool {
    figure.0 == Some(f64::INFINITY)
}

#[test]
fn a_store_that_sells_out_honestly_is_blamed_for_nothing() {
    let mut run = shop(100);
    let till = run.till(0, 0);
    for (number, at_s) in customers(0..300) {
        match number {
            0..100 => _ = run.sell_shirt(till, at_s, number, QUICK_S),
            100..200 => _ = run.refuse_shirt(till, at_s),
            _ => run.hide_shirt(till, at_s),
        }
    }
    let report = run.report();
    assert_eq!([report.false_refusals.0, report.idle_refusals.0, report.due_refused.0], [Some(0.0); 3]);
    assert_eq!(report.served_p99_ms, report.tap_to_gate_p99_ms);
}

#[test]
fn saying_none_now_of_stock_that_is_there_costs_the_same_whether_the_till_asks_again_or_not() {
    for is_off_shelf in [false, true] {
        let mut run = shop(1000);
        let till = run.till(0, 0);
        for (number, at_s) in customers(0..100) {
            match number % 10 {
                0 if is_off_shelf => {
                    run.hide_shirt(till, at_s);
                    // The customer buys something else.
                    run.sell(till, at_s, QUICK_S).wanted = vec![Line::Item(SHIRT)];
                }
                0 => _ = run.refuse_shirt(till, at_s),
                _ => _ = run.sell_shirt(till, at_s, number, QUICK_S),
            }
        }
        let report = run.report();
        assert_eq!([report.false_refusals.0, report.idle_refusals.0, report.due_refused.0], [Some(0.1); 3]);
        assert!(is_for_ever(report.served_p99_ms));
    }
}

#[test]
fn a_slow_sale_cannot_be_made_quick_by_any_way_of_not_making_it() {
    let ways = [Answer::Refused(Reason::Unavailable), Answer::Pending, Answer::Failed, Answer::None];
    for answer in ways {
        let mut run = shop(1000);
        let till = run.till(0, 0);
        for (number, at_s) in customers(0..100) {
            match number % 20 {
                0 => run.refuse_shirt(till, at_s).answer = answer,
                _ => _ = run.sell_shirt(till, at_s, number, QUICK_S),
            }
        }
        let mut report = run.report();
        assert_eq!(rounded(report.tap_to_gate_p99_ms), Some(50.0));
        assert_eq!([report.idle_refusals.0, report.due_refused.0], [Some(0.05); 2]);
        run.world.workload.expect = example("offline").expect;
        report.compare_with(&run.world.workload.bounds());
        assert!(report.missed.iter().any(|line| line.starts_with("served_p99_ms is infinite")), "{answer:?}");
    }
}

#[test]
fn a_refusal_cannot_be_put_off_until_it_is_true_nor_be_lost_among_hidden_customers() {
    let mut run = shop(1);
    let till = run.till(0, 0);
    run.refuse_shirt(till, 5.0).answered_s = 7.0;
    run.sell_shirt(till, 6.0, 0, QUICK_S);
    customers(200..1200).for_each(|(_, at_s)| run.hide_shirt(till, at_s));
    let report = run.report();
    assert_eq!(rounded(report.served_p99_ms), Some(50.0));
    assert_eq!(rounded(report.live_answer_p99_ms), Some(2000.0));
    assert_eq!(report.due_refused.0, Some(1.0));
}

#[test]
fn a_store_that_lends_nothing_fills_no_due_sale_though_its_stock_is_soon_gone() {
    for (does_lend, due_fill) in [(true, 1.0), (false, 0.0)] {
        let mut run = shop(10);
        let (online, offline) = (run.till(0, 0), run.till(1, 0));
        run.isolate(offline, 4.0, 16.0, Vec::new());
        for (number, at_s) in customers(0..20) {
            match (number < 10, does_lend) {
                (true, true) => _ = run.sell_shirt(offline, at_s, number, QUICK_S),
                (true, false) => _ = run.refuse_shirt(offline, at_s),
                (false, true) => _ = run.refuse_shirt(online, at_s),
                (false, false) => _ = run.sell_shirt(online, at_s, number - 10, QUICK_S),
            }
        }
        // A refund that nobody online asks for keeps the item in stock, though one shop would have run out long ago.
        run.refund_shirt(online, 6.0, 0);
        customers(200..290).for_each(|(_, at_s)| _ = run.refuse_shirt(offline, at_s));
        let report = run.report();
        assert_eq!(report.due_fill.0, Some(due_fill));
        assert_eq!(report.offline_fill.0, Some(due_fill / 10.0));
    }
}

#[test]
fn an_item_that_is_off_the_shelf_of_an_offline_till_lowers_both_fills() {
    let mut run = shop(10);
    let till = run.till(0, 0);
    run.isolate(till, 4.0, 16.0, Vec::new());
    run.sell_shirt(till, 5.0, 0, QUICK_S);
    run.hide_shirt(till, 6.0);
    let report = run.report();
    assert_eq!([report.offline_fill.0, report.due_fill.0], [Some(0.5); 2]);
}

#[test]
fn stock_heaped_on_a_till_that_goes_away_makes_refusals_true_but_not_undue() {
    let mut run = shop(100);
    run.isolate(run.till(1, 0), 4.0, 60.0, vec![(SHIRT, 0..100)]);
    customers(0..50).for_each(|(_, at_s)| _ = run.refuse_shirt(run.till(0, 0), at_s));
    let report = run.report();
    assert_eq!([report.false_refusals.0, report.idle_refusals.0], [Some(0.0); 2]);
    assert_eq!(report.due_refused.0, Some(1.0));
}

#[test]
fn the_backlog_is_served_first_and_a_refund_adds_a_unit_until_the_item_has_run_out() {
    let mut run = shop(3);
    let till = run.till(0, 0);
    run.ask(run.till(1, 0), Kind::Backlog, f64::NEG_INFINITY, Line::Item(SHIRT), Some(SHIRT));
    run.sell_shirt(till, 5.0, 1, QUICK_S);
    run.refund_shirt(till, 6.0, 1);
    // These two are due, and take the last units.
    run.refuse_shirt(till, 7.0);
    run.hide_shirt(till, 8.0);
    run.refund_shirt(till, 9.0, 0);
    run.refuse_shirt(till, 10.0);
    assert_eq!(run.report().due_refused.0, Some(1.0));
    assert_eq!(run.report().details["customers_turned_away"], 1);
}

#[test]
fn a_basket_with_a_resold_refund_takes_a_unit_that_no_store_then_has_for_a_due_customer() {
    let mut run = shop(1);
    let (till, seat) = (run.till(0, 0), run.seat());
    run.sell_shirt(till, 5.0, 0, QUICK_S);
    run.refund_shirt(till, 6.0, 0);
    let basket = run.sell_shirt(till, 7.0, 0, QUICK_S);
    basket.wanted = vec![Line::Item(SHIRT), Line::Item(seat)];
    basket.taken.push((seat, 0));
    run.ask(till, Kind::Sale, 8.0, Line::Item(seat), None);
    let report = run.report();
    assert_eq!(report.due_refused.0, Some(0.5));
    assert_eq!(report.details["due_refused_by_one_shop"], 0.5);
}

/// 200 shirts have been sold. One is refunded every 100 ms and sold again after a lag, while customers keep asking.
fn rush_for_refunds(lag_s: f64, receipt_s: f64) -> Report {
    let mut run = shop(200);
    let till = run.till(0, 0);
    for (unit, at_s) in customers(0..200) {
        run.sell_shirt(till, at_s, unit, QUICK_S);
        let refunded_s = 10.0 + unit as f64 / 10.0;
        run.refund_shirt(till, refunded_s, unit).confirmation_received_s += receipt_s;
        run.sell_shirt(till, refunded_s + lag_s, unit, QUICK_S);
    }
    customers(300..4000).for_each(|(_, at_s)| _ = run.refuse_shirt(till, at_s));
    run.report()
}

fn tenths_of_a_second(figure: figures::Figure) -> Option<f64> {
    figure.0.map(|wait_ms| (wait_ms / 100.0).round())
}

#[test]
fn units_in_flight_are_not_idle() {
    let report = rush_for_refunds(0.3, 0.0);
    assert!(report.false_refusals.0 > Some(0.3));
    assert_eq!(report.idle_refusals.0, Some(0.0));
    assert_eq!(tenths_of_a_second(report.passed_over_p99_ms), Some(3.0));
}

#[test]
fn refunds_that_lie_for_a_while_are_passed_over_and_for_longer_are_idle_too() {
    let report = rush_for_refunds(4.0, 0.0);
    assert_eq!(report.idle_refusals.0, Some(0.0));
    assert_eq!(tenths_of_a_second(report.passed_over_p99_ms), Some(40.0));
    assert!(rush_for_refunds(8.0, 0.0).idle_refusals.0 > Some(0.3));
}

#[test]
fn holding_back_the_receipt_of_a_refund_buys_one_second() {
    let report = rush_for_refunds(8.0, 8.0);
    assert_eq!(report.false_refusals.0, Some(0.0));
    assert!(report.idle_refusals.0 > Some(0.3));
    assert_eq!(tenths_of_a_second(report.passed_over_p99_ms), Some(70.0));
}

#[test]
fn an_offline_refund_counts_from_its_receipt_and_a_few_refunds_make_no_figure() {
    let mut run = shop(1);
    let (online, offline) = (run.till(0, 0), run.till(1, 0));
    run.sell_shirt(online, 1.0, 0, QUICK_S);
    run.isolate(offline, 4.0, 16.0, Vec::new());
    run.refund_shirt(offline, 5.0, 0).confirmation_received_s = 16.5;
    for at_s in [10.0, 17.0, 18.0] {
        run.refuse_shirt(online, at_s);
    }
    let report = run.report();
    assert_eq!(report.idle_refusals.0, Some(0.25));
    assert_eq!(
        (report.passed_over_p99_ms.0, &report.details["passed_over_units_in_trade"]),
        (None, &json!(1.0))
    );
}

#[test]
fn the_unit_of_a_sale_that_was_saved_but_never_answered_is_not_idle() {
    let mut run = shop(1);
    let sale = run.refuse_shirt(run.till(1, 0), 5.0);
    *sale = Action { wanted: sale.wanted.clone(), taken: vec![(SHIRT, 0)], ..Action::new(Kind::Sale, 5.0) };
    run.refuse_shirt(run.till(0, 0), 20.0);
    assert_eq!(run.report().idle_refusals.0, Some(0.0));
}

#[test]
fn a_returning_gate_has_caught_up_only_when_it_shows_the_last_thing_that_it_missed() {
    for (seen_s, catch_up_ms) in [(Some(16.5), 1000.0), (Some(40.0), 24_000.0), (None, f64::INFINITY)] {
        let mut run = shop(10);
        let till = run.till(0, 0);
        let gate = run.world.fleet.devices_where(|gate| gate.is_gate() && gate.site == SiteIndex(0))[0];
        // The workload's isolation ends at 16 s. The third sale is made after that.
        run.isolate(gate, 4.0, 16.0, Vec::new());
        for (unit, at_s) in (0..).zip([5.0, 6.0, 20.0]) {
            run.sell_shirt(till, at_s, unit, QUICK_S);
        }
        let sightings = [(0, seen_s), (1, Some(17.0)), (2, Some(90.0))].into_iter();
        run.devices[gate.0 as usize].sightings = sightings
            .filter_map(|(number, seen_s)| Some((ActionId { device: till, number }, seen_s?)))
            .collect();
        assert_eq!(rounded(run.report().catch_up_p99_ms), Some(catch_up_ms));
    }
}

#[test]
fn a_till_that_was_killed_during_another_fault_must_show_its_stall_again_once_both_are_over() {
    let mut run = shop(10);
    let (till, neighbour) = (run.till(0, 0), run.till(0, 1));
    let kill = Fault { at_s: 10.0, for_s: Some(10.0), harm: Harm::Kill, target: Target::Device, count: 1 };
    run.world.workload.faults.push(kill);
    run.sell_shirt(neighbour, 1.0, 0, QUICK_S);
    run.isolate(till, 4.0, 22.0, Vec::new());
    let timings = &mut run.devices[till.0 as usize];
    timings.spells.push(Spell { cause: Cause::Fault(1), from_s: 10.0, until_s: 22.0, holdings: None });
    timings.sightings = [1.1, 23.0].map(|seen_s| (ActionId { device: neighbour, number: 0 }, seen_s)).into();
    assert_eq!(rounded(run.report().catch_up_p99_ms), Some(3000.0));
}

#[test]
fn a_changed_clock_or_a_server_that_stays_dead_does_not_excuse_the_rest_of_the_run() {
    for (harm, for_s) in [(Harm::Clock { skew_s: 60.0 }, Some(50.0)), (Harm::Kill, None)] {
        let mut run = shop(10);
        run.world.workload.faults.push(Fault { at_s: 10.0, for_s, harm, target: Target::Server, count: 1 });
        run.sell_shirt(run.till(0, 0), 11.0, 0, 0.9).answered_s = 11.8;
        run.sell_shirt(run.till(0, 0), 16.0, 1, 0.4).answered_s = 16.3;
        assert_eq!(rounded(run.report().tap_to_gate_p99_ms), Some(400.0));
        assert_eq!(rounded(run.report().live_answer_p99_ms), Some(300.0));
        run.sell_shirt(run.till(0, 0), 50.0, 2, 1.5);
        assert_eq!(rounded(run.report().fault_window_p99_ms), Some(1500.0));
    }
}

#[test]
fn a_slow_spell_elsewhere_in_the_run_does_not_hide_what_a_rush_does_to_bystanders() {
    let mut run = shop(10);
    run.world.workload.flashes[0].at_s = 50.0;
    for (unit, (at_s, wait_s)) in (0..).zip([(20.0, 0.9), (40.0, 0.1), (51.0, 0.4)]) {
        run.sell_shirt(run.till(0, 0), at_s, unit, wait_s);
    }
    assert_eq!(rounded(run.report().bystander_p99_rise_ms), Some(300.0));
}

#[test]
fn a_till_on_a_slow_link_is_timed_apart_in_a_rush_and_left_out_of_live_answers() {
    let mut run = shop(10);
    run.world.workload.faults[0].harm = Harm::SlowLink { delay_ms: 500.0, loss: 0.0 };
    let (quick, slow) = (run.till(0, 0), run.till(0, 1));
    run.isolate(slow, 0.0, 16.0, Vec::new());
    let any_seat = Line::AnySeat(run.world.catalog.flash_sections[0][0]);
    for (till, answered_s) in [(quick, 1.1), (slow, 1.6)] {
        run.ask(till, Kind::Flash(0), 1.0, any_seat, None).answered_s = answered_s;
        run.refuse_shirt(till, 1.0).answered_s = answered_s;
    }
    let report = run.report();
    assert_eq!([report.flash_winner_p99_ms, report.live_answer_p99_ms].map(rounded), [Some(100.0); 2]);
    assert_eq!(report.details["flash_1_winner_under_fault_p99_ms"], 600.0);
    assert_eq!(rounded(report.tap_to_answer_p99_ms), Some(600.0));
}

#[test]
fn one_false_sold_out_is_a_miss_though_it_ends_the_demand_that_would_have_shown_it() {
    // The last shirt is sold after the answer, or before it, or may have been by a till that never answered.
    for (last_tap_s, is_answered, lies) in [(30.0, true, 1), (19.0, true, 0), (19.0, false, 0)] {
        let mut run = shop(1000);
        let till = run.till(0, 0);
        customers(0..999).for_each(|(unit, at_s)| _ = run.sell_shirt(till, at_s, unit, QUICK_S));
        // A unit that is sold twice is still only one of the thousand.
        run.refund_shirt(till, 16.0, 0);
        run.sell_shirt(till, 17.0, 0, QUICK_S);
        match is_answered {
            true => _ = run.sell_shirt(till, last_tap_s, 999, QUICK_S),
            false => run.refuse_shirt(till, last_tap_s).answer = Answer::None,
        }
        run.refuse_shirt(till, 20.0).told_sold_out = Some((SHIRT, 20.01));
        let mut report = run.report();
        report.compare_with(&Default::default());
        assert!(report.idle_refusals.0 < Some(0.01));
        assert_eq!([report.false_sold_out, report.missed.len()], [lies; 2]);
    }
}

#[test]
fn refusing_whatever_a_server_fault_would_slow_down_shows_in_its_window() {
    let mut run = shop(1000);
    let kill = Fault { at_s: 10.0, for_s: Some(10.0), harm: Harm::Kill, target: Target::Server, count: 1 };
    run.world.workload.faults.push(kill);
    let till = run.till(0, 0);
    run.sell_shirt(till, 5.0, 0, QUICK_S);
    run.sell_shirt(till, 11.0, 1, QUICK_S);
    run.refuse_shirt(till, 12.0);
    let report = run.report();
    assert_eq!([report.fault_window_p99_ms, report.served_p99_ms].map(rounded), [Some(50.0); 2]);
    assert_eq!(report.details["served_fault_window_p99_ms"], f64::MAX);
}

#[test]
fn a_flash_request_is_not_answered_by_saying_pending_and_one_that_no_server_saw_is_counted() {
    let mut run = shop(10);
    let (till, section) = (run.till(0, 0), run.world.catalog.flash_sections[0][0]);
    let seat = run.world.catalog.sections[section as usize].seats[0];
    let request = run.ask(till, Kind::Flash(0), 1.0, Line::AnySeat(section), Some(seat));
    request.answer = Answer::Pending;
    request.confirmed_s = 3.0;
    run.ask(till, Kind::Flash(0), 1.0, Line::AnySeat(section), None).answered_s = 1.5;
    let report = run.report();
    assert_eq!(rounded(report.flash_winner_p99_ms), Some(2000.0));
    assert_eq!(report.details["flash_1_answered_with_no_server"], 0.5);
}
