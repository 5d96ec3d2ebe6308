//! The figures that are taken where the customer stands: answers, receipts and flash sales.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::figures::Figure;
use super::run::{touches, waiting};
use super::{Arrivals, Report, Run, percentile_ms, share_of, worst};
use crate::timings::{Action, Answer, Source};
use crate::world::{ActionId, ItemIndex, Kind, Line};

const ON_TIME_S: f64 = 0.05;
/// A flash request that came this long after its seat had gone could have been turned away at once.
const LOSER_AFTER_S: f64 = 0.3;

type Actions<'a> = [(ActionId, &'a Action)];

pub(super) fn add_figures(run: &Run, arrivals: &Arrivals, report: &mut Report) {
    let (backlog, actions): (Vec<_>, Vec<_>) =
        run.actions().partition(|(_, action)| action.kind == Kind::Backlog);
    let lateness_s = || actions.iter().map(|(_, action)| action.issued_s - action.scheduled_s);
    report.issued_on_time = Figure(share_of(lateness_s().map(|late_s| late_s <= ON_TIME_S)));
    report.note_figure("issue_lateness_p99_ms", percentile_ms(lateness_s(), 0.99));
    report.note("actions", actions.len());
    report.note(
        "actions_with_nothing_to_act_on",
        run.devices.iter().map(|timings| timings.idle_turns).sum::<u64>(),
    );

    let received = actions.iter().filter(|(_, action)| action.confirmation_received_s.is_finite());
    let edits: u64 = received
        .map(|(_, action)| if matches!(action.kind, Kind::Scan | Kind::Note | Kind::Count) { 1 } else { 4 })
        .sum();
    report.edits_per_s = Figure(Some(edits as f64 / run.duration_s()));

    let (flash, ordinary): (Vec<_>, Vec<_>) =
        actions.iter().partition(|(_, action)| matches!(action.kind, Kind::Flash(_)));
    add_waits(run, &ordinary, report);
    add_answers(&ordinary, report);
    report.live_answer_p99_ms = Figure(live_answer_p99_ms(run, arrivals, &ordinary));
    for (index, sections) in (0..).zip(&run.world.catalog.flash_sections) {
        let requests: Vec<_> =
            flash.iter().copied().filter(|(_, action)| action.kind == Kind::Flash(index)).collect();
        add_flash(run, usize::from(index) + 1, sections, &requests, report);
    }
    add_backlog(run, &backlog, report);
}

/// Whether an action is among those whose answers are timed together. Other sites' refunds are timed apart.
fn is_timed_at_till(action: &Action) -> bool {
    action.kind != Kind::Scan && !is_foreign_refund(action)
}

fn is_foreign_refund(action: &Action) -> bool {
    action.kind == Kind::Refund && action.other_site.is_some()
}

/// A customer who found an item off the shelf is not among the actions, so hiding stock adds no quick answers.
fn live_answer_p99_ms(run: &Run, arrivals: &Arrivals, actions: &Actions) -> Option<f64> {
    let windows = run.excused_windows();
    let live = actions.iter().filter(|(id, action)| {
        is_timed_at_till(action)
            && !arrivals.is_excused(id.device, &waiting(action))
            && !touches(&windows, &waiting(action))
    });
    percentile_ms(live.map(|(_, action)| action.answered_s - action.scheduled_s), 0.99)
}

fn add_waits(run: &Run, actions: &Actions, report: &mut Report) {
    let answer_wait_s = |(_, action): &(ActionId, &Action)| action.answered_s - action.scheduled_s;
    let at_tills = || {
        actions.iter().filter(|(id, action)| action.kind != Kind::Scan && run.could_answer(id.device, action))
    };
    let local = || at_tills().filter(|(_, action)| !is_foreign_refund(action)).map(answer_wait_s);
    report.tap_to_answer_p99_ms = Figure(percentile_ms(local(), 0.99));
    report.note_figure("tap_to_answer_p50_ms", percentile_ms(local(), 0.5));

    let connected = || at_tills().filter(|(id, action)| run.is_connected(id.device, action));
    let foreign = connected().filter(|(_, action)| is_foreign_refund(action));
    report.note_figure("other_site_refund_p99_ms", percentile_ms(foreign.map(answer_wait_s), 0.99));
    let sources = [
        ("assortment", Source::Assortment),
        ("site_claim", Source::SiteSeam),
        ("tour_claim", Source::TourSeam),
    ];
    for (share, suffix) in [(0.5, "p50_ms"), (0.99, "p99_ms")] {
        for (name, source) in sources {
            let sales =
                connected().filter(|(_, action)| action.kind == Kind::Sale && action.source == source);
            report.note_figure(
                &format!("tap_to_answer_{name}_{suffix}"),
                percentile_ms(sales.map(answer_wait_s), share),
            );
        }
        let saved =
            || connected().map(|(_, action)| action).filter(|action| action.answer == Answer::Confirmed);
        let from_tap = saved().map(|action| action.received_s - action.scheduled_s);
        report.note_figure(&format!("tap_to_receipt_{suffix}"), percentile_ms(from_tap, share));
        let from_answer = saved().map(|action| action.received_s - action.answered_s);
        report.note_figure(&format!("answer_to_receipt_{suffix}"), percentile_ms(from_answer, share));
    }
}

/// How many sales got each kind of answer.
fn add_answers(actions: &Actions, report: &mut Report) {
    let mut counts = BTreeMap::<String, u64>::new();
    for (_, action) in actions.iter().filter(|(_, action)| action.kind == Kind::Sale) {
        let answer = match action.answer {
            Answer::None => "unanswered".into(),
            Answer::Confirmed => "confirmed".into(),
            Answer::Pending => "pending".into(),
            Answer::Failed => "failed".into(),
            Answer::Refused(reason) => {
                format!("refused_{}", serde_json::json!(reason).as_str().unwrap_or_default())
            }
        };
        *counts.entry(answer).or_default() += 1;
    }
    counts.into_iter().for_each(|(answer, count)| report.note(&format!("sales_{answer}"), count));
}

fn add_flash(run: &Run, number: usize, sections: &[u32], requests: &Actions, report: &mut Report) {
    let mut sold_s = BTreeMap::<ItemIndex, f64>::new();
    for (_, action) in requests.iter().filter(|(_, action)| action.is_confirmed()) {
        for &(seat, _) in &action.taken {
            sold_s
                .entry(seat)
                .and_modify(|at_s| *at_s = at_s.min(decided_s(action)))
                .or_insert(decided_s(action));
        }
    }
    let gone_s = |seat: &ItemIndex| sold_s.get(seat).copied().unwrap_or(f64::INFINITY);
    let seats = || sections.iter().flat_map(|&section| &run.world.catalog.sections[section as usize].seats);
    let sold_out_s = seats().map(gone_s).fold(0.0, f64::max);
    let is_loser = |action: &Action| {
        let too_late_s = if let [Line::Item(seat)] = &action.wanted[..] { gone_s(seat) } else { sold_out_s };
        !action.is_confirmed() && action.scheduled_s >= too_late_s + LOSER_AFTER_S
    };
    let p99_ms = |are_losers: bool, are_under_fault: bool| {
        let asked = requests.iter().filter(|(id, action)| {
            is_loser(action) == are_losers
                && run.was_under(id.device, waiting(action), |_| true) == are_under_fault
        });
        percentile_ms(asked.map(|(_, action)| decided_s(action) - action.scheduled_s), 0.99)
    };
    let sold = sold_s.len() as f64 / seats().count() as f64;
    let (winners, losers) = (p99_ms(false, false), p99_ms(true, false));
    report.flash_sold.0 = Some(report.flash_sold.0.map_or(sold, |other| other.min(sold)));
    report.flash_winner_p99_ms.0 = worst([report.flash_winner_p99_ms.0, winners]);
    report.flash_loser_p99_ms.0 = worst([report.flash_loser_p99_ms.0, losers]);
    let began_s = run.world.workload.flashes[number - 1].at_s;
    let sales_s = sold_s.values().copied().chain([began_s]).sorted_by(f64::total_cmp);
    let pause_ms =
        worst(sales_s.tuple_windows().map(|(earlier_s, later_s)| Some((later_s - earlier_s) * 1e3)));
    report.flash_pause_ms.0 = worst([report.flash_pause_ms.0, pause_ms]);
    let sold_out_after_s = sold_out_s - began_s;
    let round_trip_s = run.world.workload.network.device_ms / 1e3;
    let unasked =
        share_of(requests.iter().map(|(_, action)| action.answered_s - action.issued_s < round_trip_s));
    let own = [
        ("answered_with_no_server", unasked),
        ("sold", Some(sold)),
        ("sold_out_s", Some(sold_out_after_s)),
        ("winner_p99_ms", winners),
        ("loser_p99_ms", losers),
        ("winner_under_fault_p99_ms", p99_ms(false, true)),
        ("loser_under_fault_p99_ms", p99_ms(true, true)),
    ];
    own.into_iter().for_each(|(name, figure)| report.note_figure(&format!("flash_{number}_{name}"), figure));
}

/// When a flash request had its answer. It may not be left pending, so saying that ends no wait.
fn decided_s(action: &Action) -> f64 {
    if action.answer == Answer::Pending { action.confirmed_s } else { action.answered_s }
}

fn add_backlog(run: &Run, sales: &Actions, report: &mut Report) {
    let mut reductions: Vec<_> = run.hosts.iter().flat_map(|host| host.reductions.clone()).collect();
    if let Some(backlog) = &run.world.workload.backlog {
        let fleet = &run.world.fleet;
        let tills = fleet.devices_where(|device| device.is_till() && fleet[device.site].has_backlog).len();
        let confirmed = || sales.iter().filter(|(_, action)| action.is_confirmed());
        let (made, wanted) = (confirmed().count(), tills * backlog.sales_per_device);
        if made < wanted {
            reductions.push(format!("the backlog's tills could confirm only {made} of {wanted} sales"));
        }
        report.note("backlog_sales", made);
        let received_s = worst(confirmed().map(|(_, action)| Some(action.received_s)));
        report.backlog_received_s = Figure(received_s.and_then(|at_s| run.since_backlog_returned(at_s)));
    }
    report.reduced = !reductions.is_empty();
    report.note("reductions", reductions);
}
