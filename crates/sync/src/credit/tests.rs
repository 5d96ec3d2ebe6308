use seamline_core::limits::{GROUP_EDITS_MAX, SEATS_MAX, VALUE_BYTES_MAX};
use seamline_core::protocol::{Read, RequestId, ShapeId, Upload};
use seamline_core::rights::{Claim, ClaimId, Demand, TopUp, Want};
use seamline_core::{Edit, Op, RunId, WriterId};
use seamline_store::Surcharge;

use super::line::TURN_GROUPS_MAX;
use super::*;

const START: Moment = Moment(Duration::from_secs(5));

fn till(number: u64) -> (SessionId, DeviceId) {
    (SessionId(number), DeviceId(number as _))
}

fn upload(groups: usize, edits: usize, value_bytes: usize) -> ToServer {
    let op = Op::Write { replaces: Vec::new(), value: vec![0; value_bytes].into() };
    let edit = Edit { scope: "north".parse().unwrap(), key: "key".into(), op };
    ToServer::Upload(Upload { run: RunId(1), first: 1, groups: vec![vec![edit; edits]; groups] })
}

fn sales(count: usize) -> ToServer {
    upload(count, 7, 60)
}

fn is_live(credit: &mut Credit, number: u64, message: ToServer) -> bool {
    credit.offer(till(number), message, START).unwrap().is_some()
}

/// All the bulk that there is credit for.
fn take_all(credit: &mut Credit, now: Moment) -> Vec<Admitted> {
    std::iter::from_fn(|| credit.take_bulk(now)).collect()
}

/// A server at which 450 tills have each sent two turns of their backlogs.
fn with_backlogs() -> Credit {
    let mut credit = Credit::new(&Tuning::default());
    assert!((0..450).all(|number| !is_live(&mut credit, number, sales(2 * TURN_GROUPS_MAX))));
    credit
}

/// When each group of an upload is let in, if merging takes no time.
fn drain(credit: &mut Credit, message: ToServer) -> Vec<Moment> {
    assert!(!is_live(credit, 1, message));
    let mut times = Vec::new();
    let mut now = START;
    loop {
        while let Some(Admitted { message, work, .. }) = credit.take_bulk(now) {
            let ToServer::Upload(upload) = &*message else { unreachable!() };
            assert_eq!(upload.first, times.len() as u64 + 1);
            times.extend(upload.groups.iter().map(|_| now));
            credit.repay(work);
        }
        let Some(at) = credit.end_turn(now) else { break };
        now = at;
    }
    times
}

#[test]
fn bulk_goes_in_only_as_earlier_bulk_is_merged() {
    let mut credit = with_backlogs();
    let first = take_all(&mut credit, START);
    let price: Duration = first.iter().map(|admitted| admitted.work.bulk).sum();
    assert!((credit.limit.price()..credit.limit.price() + first[0].work.bulk).contains(&price));

    let later = START + Duration::from_secs(60);
    assert_eq!(credit.end_turn(START), None);
    assert!(credit.take_bulk(later).is_none());
    credit.repay(first[0].work);
    assert_eq!(take_all(&mut credit, later).len(), 1);
}

#[test]
fn a_sale_passes_other_tills_backlogs_and_a_request_passes_its_own() {
    let mut credit = with_backlogs();
    take_all(&mut credit, START);
    assert!(is_live(&mut credit, 999, sales(1)));
    assert!(is_live(&mut credit, 400, ToServer::Unwatch(ShapeId(1))));
    assert!(!is_live(&mut credit, 400, sales(1)), "a till's groups must keep their order");
}

#[test]
fn a_large_request_does_not_wait_for_uploads_to_be_merged() {
    let mut credit = with_backlogs();
    take_all(&mut credit, START);
    let read = Read {
        scope: "north".parse().unwrap(),
        keys: vec![String::new(); 500],
        prefixes: Vec::new(),
        after: None,
    };
    assert!(!is_live(&mut credit, 999, ToServer::Read(RequestId(1), read)));
    assert_eq!(credit.take_bulk(START).unwrap().session, SessionId(999));
}

/// Lets in all that there is credit for, has it merged unless `is_stalled`, and returns the credit after the tick.
fn tick(credit: &mut Credit, pressure_percent: u64, is_stalled: bool) -> Duration {
    let admitted = take_all(credit, START);
    credit.end_turn(START);
    admitted.into_iter().filter(|_| !is_stalled).for_each(|admitted| credit.repay(admitted.work));
    let pressure = Pressure::of(Duration::from_millis(pressure_percent), Duration::from_millis(100));
    credit.tick(Pressure::default(), pressure, START);
    credit.limit.price()
}

#[test]
fn the_credit_rises_only_while_bulk_moves_and_falls_for_a_neighbour_but_not_to_nothing() {
    let mut credit = with_backlogs();
    let at_first = tick(&mut credit, 0, false);
    let raised = tick(&mut credit, 0, false);
    assert!(raised > at_first);
    assert_eq!(tick(&mut credit, 100, false), raised);
    let lowest = (0..20).map(|_| tick(&mut credit, 1000, false)).last().unwrap();
    assert!(!lowest.is_zero() && lowest < at_first);
    assert_eq!(tick(&mut credit, 0, true), lowest);
}

#[test]
fn the_shortest_backlog_is_finished_first_and_the_longest_still_gets_turns() {
    let mut credit = Credit::new(&Tuning::default());
    for (number, backlog) in [(1, 5000), (2, 0), (3, 500)] {
        assert!(is_live(&mut credit, number, ToServer::Backlog(backlog)));
        assert!(!is_live(&mut credit, number, sales(9 * TURN_GROUPS_MAX)));
    }
    let mut serve = || credit.take_bulk(START).inspect(|it| credit.repay(it.work)).map(|it| it.session.0);
    assert!(std::iter::from_fn(&mut serve).take(12).eq([2, 2, 2, 2, 2, 2, 2, 1, 2, 2, 3, 3]));
}

/// A neighbour keeps the credit at its floor, and 300 tills ask for more top-ups than that lets in. Tills 0 and 1 have
/// backlogs of so many turns, and a turn takes 60 ms to merge. Returns whose each turn of uploads was in 30 s and when, and
/// how many top-ups had gone in by then.
fn drain_amid_top_ups(backlogs: [usize; 2]) -> Vec<(u64, Duration, u64)> {
    let (mut credit, scope) = (Credit::new(&Tuning::default()), "north".parse().unwrap());
    let top_up = TopUp { id: ClaimId(1), scope, item: "beer".into(), demand: Demand::default(), stock: 0 };
    assert!((2..302).all(|number| !is_live(&mut credit, number, ToServer::TopUps(vec![top_up.clone()]))));
    for (number, turns) in (0..).zip(backlogs) {
        assert!(!is_live(&mut credit, number, sales(turns * TURN_GROUPS_MAX)));
    }
    let step = Duration::from_millis(20);
    let (mut merging, mut turns, mut top_ups) = (VecDeque::from([vec![], vec![], vec![]]), Vec::new(), 0);
    for now in (0..1500).map(|steps| START + step * steps) {
        credit.tick(Pressure::default(), Pressure::of(2 * step, step), now);
        merging.pop_front().unwrap().into_iter().for_each(|work| credit.repay(work));
        merging.push_back(Vec::new());
        for Admitted { session, message, work, .. } in take_all(&mut credit, now) {
            if matches!(*message, ToServer::Upload(_)) {
                merging[2].push(work);
                turns.push((session.0, now - START, top_ups));
            } else {
                top_ups += 1;
                credit.offer(till(session.0), message, now).unwrap();
            }
        }
        credit.end_turn(now);
    }
    turns
}

#[test]
fn endless_top_ups_do_not_stop_a_backlog_and_nor_does_it_stop_them() {
    let turns = drain_amid_top_ups([100, 20]);
    assert_eq!(turns.len(), 120, "{turns:?}");
    let (_, took, top_ups) = turns[119];
    assert!(took <= 120 * Duration::from_millis(60) && top_ups >= 3 * 120, "{took:?}, {top_ups} top-ups");
}

#[test]
fn amid_top_ups_the_shortest_backlog_still_goes_first_and_the_longest_still_gets_turns() {
    let tills: Vec<_> = drain_amid_top_ups([100, 20]).iter().map(|turn| turn.0).take(10).collect();
    assert_eq!(tills, [1, 1, 1, 1, 1, 1, 1, 0, 1, 1]);
}

#[test]
fn under_endless_pressure_pending_sales_go_in_although_other_tills_ask_for_a_top_up_each_second() {
    let (mut credit, scope) = (Credit::new(&Tuning::default()), "north".parse().unwrap());
    assert!((0..300).all(|number| !is_live(&mut credit, number, pending(0..2))));
    let (step, mut claims) = (Duration::from_millis(20), 0);
    for steps in 0..Claim::TIME_MAX.div_duration_f64(step) as u64 {
        let now = START + step * steps as u32;
        for id in 10 * steps..10 * (steps + 1) {
            let top_up =
                TopUp { id: ClaimId(id), scope, item: "beer".into(), demand: Demand::default(), stock: 0 };
            credit.offer(till(300 + id % 500), ToServer::TopUps(vec![top_up]), now).unwrap();
        }
        claims += claims_in(take_all(&mut credit, now)).concat().len();
        credit.end_turn(now);
        credit.tick(Pressure::default(), Pressure::of(2 * step, step), now);
    }
    assert_eq!(claims, 300 * 6);
}

#[test]
fn under_endless_pressure_a_few_tills_many_pending_sales_go_in_before_they_expire_and_not_all_at_once() {
    let mut credit = Credit::new(&Tuning::default());
    for number in 0..50 {
        assert!((0..20).all(|basket| !is_live(&mut credit, number, pending(basket..basket + 1))));
    }
    let (step, mut by_round) = (Duration::from_millis(20), Vec::new());
    for now in (0..Claim::TIME_MAX.div_duration_f64(step) as u32).map(|steps| START + step * steps) {
        by_round.push(claims_in(take_all(&mut credit, now)).concat().len());
        credit.end_turn(now);
        credit.tick(Pressure::default(), Pressure::of(2 * step, step), now);
    }
    assert_eq!(by_round.iter().sum::<usize>(), 50 * 20 * 3);
    assert!(by_round.iter().all(|&claims| claims <= 25), "{by_round:?}");
}

#[test]
fn sales_that_were_sent_one_at_a_time_share_turns_unless_there_is_a_gap() {
    let mut credit = Credit::new(&Tuning::default());
    assert!(is_live(&mut credit, 1, ToServer::Backlog(100)));
    let ToServer::Upload(sale) = sales(1) else { unreachable!() };
    for first in (1..=20).chain([22]) {
        assert!(!is_live(&mut credit, 1, ToServer::Upload(Upload { first, ..sale.clone() })));
    }
    let serve = || credit.take_bulk(START).inspect(|it| credit.repay(it.work));
    let turns = std::iter::from_fn(serve).map(|it| match &*it.message {
        ToServer::Upload(upload) => (upload.first, upload.groups.len()),
        _ => unreachable!(),
    });
    assert_eq!(Vec::from_iter(turns), [(1, 16), (17, 4), (22, 1)]);
}

#[test]
fn a_few_groups_with_a_backlog_behind_them_are_not_live() {
    let mut credit = Credit::new(&Tuning::default());
    assert!(is_live(&mut credit, 1, ToServer::Backlog(100)));
    assert!(!is_live(&mut credit, 1, sales(1)));
    assert_eq!(credit.waiting_groups(SessionId(1)), 101);
}

#[test]
fn live_work_is_bounded_too_and_then_waits_at_the_head_of_the_queue() {
    let mut credit = with_backlogs();
    take_all(&mut credit, START);
    let offer = |number| credit.offer(till(number), sales(1), START).unwrap();
    let live: Vec<_> = (1000..2000).filter_map(offer).collect();
    assert_eq!(live.len() as u128, limit::LIVE_PRICE_MIN.as_nanos().div_ceil(live[0].work.live.as_nanos()));
    let share = take_all(&mut credit, START);
    assert!(share.iter().all(|admitted| admitted.work.is_bulk()));
    let next = 1000 + live.len() + share.iter().filter(|admitted| admitted.session.0 >= 1000).count();
    credit.repay(live[0].work);
    assert!(take_all(&mut credit, START).iter().map(|it| it.session.0).eq([next as u64]));
}

#[test]
fn a_server_that_merges_fast_takes_more_live_work_at_once_and_a_backlog_keeps_a_share() {
    let mut credit = with_backlogs();
    let round_trip = |credit: &mut Credit| {
        let live: Vec<_> =
            (1000..9000).filter_map(|it| credit.offer(till(it), sales(1), START).unwrap()).collect();
        (1000..9000).for_each(|number| credit.close(till(number).0));
        let bulk = take_all(credit, START);
        let price = |all: &[Admitted]| all.iter().map(|it| it.work.live + it.work.bulk).sum::<Duration>();
        assert!(price(&bulk) >= price(&live) / LIVE_PER_BULK_MAX);
        live.iter().chain(&bulk).for_each(|admitted| credit.repay(admitted.work));
        live.len()
    };
    credit.tick(Pressure::default(), Pressure::default(), START);
    let at_first = round_trip(&mut credit);
    round_trip(&mut credit);
    credit.tick(Pressure::default(), Pressure::default(), START + Duration::from_millis(100));
    assert!(round_trip(&mut credit) > at_first);
    credit.tick(Pressure::default(), Pressure::default(), START + Duration::from_secs(1));
    assert_eq!(round_trip(&mut credit), at_first, "it has slowed down again");
}

#[test]
fn a_customers_claim_takes_along_the_top_up_that_would_have_saved_it() {
    let (mut credit, scope) = (with_backlogs(), "north".parse().unwrap());
    take_all(&mut credit, START);
    let top_up = |id, item: &str| TopUp {
        id: ClaimId(id),
        scope,
        item: item.into(),
        demand: Demand::default(),
        stock: 0,
    };
    assert!(!is_live(&mut credit, 1, ToServer::TopUps(vec![top_up(1, "cider"), top_up(2, "beer")])));
    for (id, taken_along) in [(3, vec![ToServer::TopUps(vec![top_up(2, "beer")])]), (4, vec![])] {
        let claim = Claim::new(ClaimId(id), scope, "beer", Want::Count(1));
        assert!(is_live(&mut credit, 1, ToServer::Claims(vec![claim])));
        assert!(take_all(&mut credit, START).into_iter().map(|it| it.message.clone()).eq(taken_along));
    }
}

#[test]
fn claims_earn_waiting_uploads_a_share_and_then_wait_until_some_of_it_is_merged() {
    let mut credit = with_backlogs();
    credit.is_overloaded = true;
    credit.are_most_behind = true;
    let mut under_way = take_all(&mut credit, START);
    let claim = |id| {
        ToServer::Claims(vec![Claim::new(ClaimId(id), "north".parse().unwrap(), "beer", Want::Count(1))])
    };
    let mut customer = 1000;
    while is_live(&mut credit, customer, claim(customer)) {
        credit.note_claims(1);
        under_way.extend(take_all(&mut credit, START));
        customer += 1;
    }
    let price: Duration = under_way.iter().map(|admitted| admitted.work.bulk).sum();
    assert!(customer < 1100 && (LIVE_PRICE_MIN..2 * LIVE_PRICE_MIN).contains(&price));
    assert!(is_live(&mut credit, 999, ToServer::Unwatch(ShapeId(1))), "only claims wait");

    under_way.into_iter().for_each(|admitted| credit.repay(admitted.work));
    take_all(&mut credit, START);
    let next_turn = credit.end_turn(START).unwrap();
    assert!(take_all(&mut credit, next_turn).iter().any(|admitted| admitted.session.0 == customer));
}

/// The claims of some pending sales, of three lines each.
fn pending(baskets: std::ops::Range<u64>) -> ToServer {
    let claim = |id| Claim::new(ClaimId(id), "north".parse().unwrap(), "beer", Want::Count(1));
    let line = |id| Claim { is_pending: true, basket: ClaimId(id / 3 * 3), ..claim(id) };
    ToServer::Claims((3 * baskets.start..3 * baskets.end).map(line).collect())
}

fn claims_in(admitted: Vec<Admitted>) -> Vec<Vec<Claim>> {
    let claims =
        |it: Admitted| if let ToServer::Claims(claims) = &*it.message { claims.clone() } else { Vec::new() };
    admitted.into_iter().map(claims).collect()
}

#[test]
fn pending_sales_go_in_by_credit_whole_and_once_and_a_customer_passes_them() {
    let mut credit = Credit::new(&Tuning::default());
    assert!(!is_live(&mut credit, 1, pending(0..60)) && !is_live(&mut credit, 1, pending(0..64)));
    let customer = Claim::new(ClaimId(999), "north".parse().unwrap(), "beer", Want::Count(1));
    assert!(is_live(&mut credit, 1, ToServer::Claims(vec![customer])));

    let (mut parts, mut now) = (claims_in(take_all(&mut credit, START)), START);
    assert!(parts.concat().len() < 64);
    while let Some(at) = credit.end_turn(now) {
        now = at;
        parts.extend(claims_in(take_all(&mut credit, now)));
    }
    assert!(parts.iter().all(|part| part.len() % 3 == 0));
    assert!(parts.concat().iter().map(|claim| claim.id.0).eq(0..3 * 64));
    assert_eq!(parts.concat().last().unwrap().time_left, Claim::TIME_MAX - (now - START));
}

#[test]
fn claims_that_have_expired_in_the_queue_take_no_credit() {
    let (mut credit, later) = (Credit::new(&Tuning::default()), START + Claim::TIME_MAX);
    assert!(!is_live(&mut credit, 1, pending(0..64)));
    assert!(credit.offer(till(1), pending(64..65), later).unwrap().is_none());
    assert!(claims_in(take_all(&mut credit, later)).concat().iter().map(|claim| claim.id.0).eq(192..195));
}

#[test]
fn the_more_backlogs_wait_the_less_each_sends_ahead() {
    let mut credit = with_backlogs();
    assert_eq!(credit.upload_window(), UPLOAD_GROUPS_UNASKED);
    (50..450).for_each(|number| credit.close(SessionId(number)));
    assert_eq!(credit.upload_window(), 64);
    (1..50).for_each(|number| credit.close(SessionId(number)));
    assert_eq!(credit.upload_window(), UPLOAD_WINDOW_GROUPS);
}

#[test]
fn dear_groups_go_in_one_at_a_time_and_their_device_is_named() {
    let mut credit = Credit::new(&Tuning::default());
    let times = drain(&mut credit, upload(80, GROUP_EDITS_MAX, 0));
    assert_eq!(times.len(), 80);
    assert!(times[2..].is_sorted_by(|one, next| one < next));
    assert!(credit.budgets.slowed().iter().map(|slowed| slowed.device).eq([till(1).1]));

    let (now, again) = (times[79], (SessionId(3), till(1).1));
    assert!(credit.offer(again, sales(1), now).unwrap().is_none());
    assert!(credit.take_bulk(now).is_none());
    assert!(credit.offer(till(2), sales(1), now).unwrap().is_some());
    credit.close(again.0);
    let writer = WriterId::of_run(till(2).1, RunId(1));
    credit.budgets.surcharge(&[Surcharge { writer, entries: 0, bytes: 64 << 20 }], now);
    assert_eq!(credit.budgets.slowed().len(), 2);
    credit.budgets.tick(now + Duration::from_secs(120));
    assert_eq!(credit.budgets.slowed(), []);
}

#[test]
fn bytes_go_in_at_their_rate() {
    let mut credit = Credit::new(&Tuning { device_bytes_per_s: 1 << 20, ..Tuning::default() });
    let times = drain(&mut credit, upload(41, 1, VALUE_BYTES_MAX));
    assert_eq!((times[40] - START).as_secs(), 4);
}

#[test]
fn dear_claims_go_in_a_few_at_a_time() {
    let (scope, want) = ("north".parse().unwrap(), Want::Seats(vec!["1A".into(); SEATS_MAX]));
    let claim = Claim::new(ClaimId(1), scope, "arena", want);
    let mut credit = Credit::new(&Tuning::default());
    assert!(!is_live(&mut credit, 1, ToServer::Claims(vec![claim; 30])));
    assert!(take_all(&mut credit, START).len() <= 3);
}

#[test]
fn empty_labels_count_for_what_they_take_in_memory() {
    let (scope, want) = ("north".parse().unwrap(), Want::Seats(vec![String::new(); 2_000_000]));
    let claim = Claim::new(ClaimId(1), scope, "arena", want);
    assert!(Credit::new(&Tuning::default()).offer(till(1), ToServer::Claims(vec![claim]), START).is_err());
}

#[test]
fn what_waits_is_bounded() {
    let mut credit = Credit::new(&Tuning::default());
    assert!((0..100).any(|_| credit.offer(till(1), upload(1, 1, VALUE_BYTES_MAX), START).is_err()));
}

#[test]
fn reports_of_timings_count_against_the_budget() {
    let mut credit = Credit::new(&Tuning::default());
    let goes_in = |_: &u32| {
        credit.end_turn(START);
        is_live(&mut credit, 1, ToServer::Timings(Default::default()))
    };
    assert!((1..1000).contains(&(0..10_000).take_while(goes_in).count()));
}
