//! The figures about customers who were not served: fill, refusals, and units that lay idle meanwhile.
//!
//! A customer who found an item off the shelf is a refused request in all of them. In a share of refusals that
//! customer adds nothing to the whole, since the sale that went ahead instead is counted there already.

use std::ops::Range;

use foldhash::{HashMap, HashSet};

use super::due::{Request, replay};
use super::figures::Figure;
use super::reach::{Counting, Reach};
use super::run::{GRACE_S, waiting};
use super::stock::StockHistory;
use super::{Arrivals, Report, Run, percentile_ms, ratio, resales, share_of, sold_out, worst};
use crate::timings::{Action, Answer, Reason, Source};
use crate::workload::Harm;
use crate::world::{Kind, Line};

/// How long a unit must have been back before a refusal can be blamed on it.
const IDLE_BEFORE_S: f64 = 1.0;
/// With fewer refunded units than this, their p99 would be that of one unit.
const PASSED_OVER_UNITS_MIN: usize = 100;

pub(super) fn add_figures(run: &Run, arrivals: &Arrivals, report: &mut Report) {
    let stock = StockHistory::new(run);
    report.note("stranded_units_unknown_to_their_tills", stock.unknown_to_tills);
    sold_out::add_figures(run, &stock, report);
    resales::add_figures(run, report);
    let mut requests = replay(run, &stock);
    requests.retain(|request| request.action.kind != Kind::Backlog);
    report.note(
        "customers_turned_away",
        requests.iter().filter(|request| request.action.is_turned_away()).count(),
    );

    let is_served_at_once = |action: &Action| action.answer == Answer::Confirmed && !is_refused(action);
    let unserved = requests.iter().map(|request| request.action).filter(|action| !is_served_at_once(action));
    let lines: HashSet<Line> = unserved.flat_map(|action| &action.wanted).copied().collect();
    let reach = |counting| Reach::new(&run.world.catalog, &stock, &lines, counting);
    add_fill(run, &requests, &reach(Counting::Sold), report);

    let (by_receipts, reach) = (reach(Counting::SoldOrStranded), reach(Counting::WithOverdueRefunds));
    let denied = requests.iter().filter(|request| request.is_due).filter(|Request { action, .. }| {
        !action.is_confirmed() && reach.had_some(&action.wanted, &waiting(action))
    });
    arrivals.add_served(run, denied, report);

    requests.retain(|request| run.is_connected(request.till, request.action));
    report.due_refused = Figure(due_refused(&requests));
    report.note_figure("due_refused_by_one_shop", due_refused_by_one_shop(&requests));
    let flashes = (0..run.world.workload.flashes.len() as u16).map(Some);
    for flash in [None].into_iter().chain(flashes) {
        let flash_of = |kind| if let Kind::Flash(index) = kind { Some(index) } else { None };
        let own: Vec<_> =
            requests.iter().copied().filter(|request| flash_of(request.action.kind) == flash).collect();
        let mut note = |name: &str, figure| {
            let key = flash.map_or(format!("{name}_in_trade"), |index| format!("flash_{}_{name}", index + 1));
            report.note_figure(&key, figure);
            figure
        };
        note("due_refused", due_refused(&own));
        let said_sold_out =
            |action: &Action| matches!(action.answer, Answer::Refused(Reason::SoldOut | Reason::SeatTaken));
        note(
            "idle_sold_out",
            refused_share(own.iter(), |action| said_sold_out(action) && was_idle(&reach, action)),
        );
        let false_refusals = note("false_refusals", false_refusals(&by_receipts, &own));
        let idle_refusals =
            note("idle_refusals", refused_share(own.iter(), |action| was_idle(&reach, action)));
        let passed_over_s = passed_over_s(run, &reach, &own);
        note("passed_over_units", Some(passed_over_s.len() as f64));
        let is_enough = passed_over_s.len() >= PASSED_OVER_UNITS_MIN;
        let passed_over =
            note("passed_over_p99_ms", percentile_ms(passed_over_s, 0.99).filter(|_| is_enough));
        report.false_refusals.0 = worst([report.false_refusals.0, false_refusals]);
        report.idle_refusals.0 = worst([report.idle_refusals.0, idle_refusals]);
        report.passed_over_p99_ms.0 = worst([report.passed_over_p99_ms.0, passed_over]);
    }
}

pub(super) fn is_refused(action: &Action) -> bool {
    action.confirmed_s > action.scheduled_s + GRACE_S
}

/// The refused requests that pass a test, as a share of those that tills really made.
fn refused_share<'a>(
    requests: impl Iterator<Item = &'a Request<'a>>,
    is_to_blame: impl Fn(&Action) -> bool,
) -> Option<f64> {
    let (mut blamed, mut made) = (0_u32, 0_u32);
    for Request { action, .. } in requests {
        blamed += u32::from(is_refused(action) && is_to_blame(action));
        made += u32::from(!action.is_turned_away());
    }
    ratio(blamed.into(), made.into())
}

fn add_fill(run: &Run, requests: &[Request], unsold: &Reach, report: &mut Report) {
    let tap = |action: &Action| action.scheduled_s..action.scheduled_s;
    let sales = requests.iter().filter(|&&Request { till, action, .. }| {
        let is_stocked_sale = action.kind == Kind::Sale && action.source == Source::Assortment;
        is_stocked_sale
            && run.was_under(till, tap(action), Harm::takes_offline)
            && run.could_answer(till, action)
    });
    let is_filled = |request: &Request| request.action.answer == Answer::Confirmed;
    // A sale that was confirmed was in stock, even if it took the last unit.
    let in_stock = sales
        .clone()
        .filter(|sale| is_filled(sale) || unsold.had_some(&sale.action.wanted, &tap(sale.action)));
    report.offline_fill = Figure(share_of(in_stock.map(is_filled)));
    let due = sales.filter(|sale| sale.is_due);
    report.note("due_offline_sales", due.clone().count());
    report.due_fill = Figure(share_of(due.map(is_filled)));
}

fn due_refused(requests: &[Request]) -> Option<f64> {
    refused_share(requests.iter().filter(|request| request.is_due), |_| true)
}

/// The part of `due_refused` that a store with no distance, no devices and no faults would have too.
fn due_refused_by_one_shop(requests: &[Request]) -> Option<f64> {
    let due = || requests.iter().filter(|request| request.is_due);
    let refused = due().filter(|request| !request.is_served_with_resales).count();
    ratio(refused as f64, due().filter(|request| !request.action.is_turned_away()).count() as f64)
}

/// From a tap until some time after its reply.
pub(super) fn aftermath(action: &Action) -> Range<f64> {
    action.scheduled_s..waiting(action).end + GRACE_S
}

fn false_refusals(reach: &Reach, requests: &[Request]) -> Option<f64> {
    let answered = requests.iter().filter(|request| request.action.answer != Answer::Failed);
    refused_share(answered, |action| reach.had_some(&action.wanted, &aftermath(action)))
}

fn was_idle(reach: &Reach, action: &Action) -> bool {
    reach.had_one(&action.wanted, &(action.scheduled_s - IDLE_BEFORE_S..aftermath(action).end))
}

/// For each unit that was refunded while its item was being refused, how long customers went on being refused.
fn passed_over_s(run: &Run, reach: &Reach, requests: &[Request]) -> Vec<f64> {
    // In order of time, as the requests are.
    let mut refused_s = HashMap::<Line, Vec<f64>>::default();
    for Request { action, .. } in requests.iter().filter(|request| is_refused(request.action)) {
        if let [line] = action.wanted[..] {
            refused_s.entry(line).or_default().push(action.scheduled_s);
        }
    }
    let of_unit = |(item, lying): &(_, Range<f64>)| {
        let section = run.world.catalog[*item].seat.map(|(section, _)| Line::AnySeat(section));
        let taps_s =
            || section.into_iter().chain([Line::Item(*item)]).filter_map(|line| refused_s.get(&line));
        let is_amid_refusals = taps_s().any(|taps_s| taps_s[0] <= lying.start)
            && taps_s().any(|taps_s| taps_s.last().is_some_and(|&last_s| lying.start <= last_s));
        let last_s =
            taps_s().filter_map(|taps_s| taps_s[..taps_s.partition_point(|&tap_s| tap_s < lying.end)].last());
        is_amid_refusals
            .then(|| last_s.fold(lying.start, |latest_s, &tap_s| latest_s.max(tap_s)) - lying.start)
    };
    reach.after_refunds.iter().filter_map(of_unit).collect()
}
