use seamline_core::limits::{GROUP_EDITS_MAX, SEATS_MAX, VALUE_BYTES_MAX};
use seamline_core::protocol::{Read, RequestId, ShapeId};
use seamline_core::rights::{Claim, ClaimId, Want};
use seamline_core::{Edit, Op, RunId, WriterId};
use seamline_store::Surcharge;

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
    while let Some(at) = credit.end_turn(now) {
        now = at;
        for Admitted { message, work, .. } in take_all(credit, now) {
            let ToServer::Upload(upload) = message else { unreachable!() };
            assert_eq!(upload.first, times.len() as u64 + 1);
            times.extend(upload.groups.iter().map(|_| now));
            credit.repay(work);
        }
    }
    times
}

#[test]
fn bulk_goes_in_only_as_earlier_bulk_is_merged() {
    let mut credit = with_backlogs();
    let first = take_all(&mut credit, START);
    let price: Duration = first.iter().map(|admitted| admitted.work.bulk).sum();
    assert!((credit.uploads.limit.price()..credit.uploads.limit.price() + TURN_TIME).contains(&price));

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

#[test]
fn quick_turns_that_merge_nothing_do_not_raise_the_credit() {
    let mut credit = with_backlogs();
    take_all(&mut credit, START);
    for _ in 0..100 {
        credit.spend(Cost::of_reading(100));
        credit.end_turn(START);
    }
    assert!(credit.take_bulk(START).is_none());
}

#[test]
fn a_line_that_has_had_little_goes_to_the_front() {
    let mut credit = with_backlogs();
    let mut served = Vec::new();
    for turn in 0..500 {
        if turn == 450 {
            assert!(!is_live(&mut credit, 999, sales(LIVE_GROUPS_MAX + 1)));
        }
        let admitted = credit.take_bulk(START).unwrap();
        credit.repay(admitted.work);
        served.push(admitted.session.0);
    }
    assert_eq!(served[448..453], [448, 449, 999, 0, 1]);
}

#[test]
fn live_work_is_bounded_too() {
    let mut credit = Credit::new(&Tuning::default());
    let live = (0..10_000).filter(|&number| is_live(&mut credit, number, sales(1))).count();
    assert!(Cost::of_message(&sales(1)).time * live as u32 <= credit.live_max + LIVE_TIME_MAX);
    assert!(credit.take_bulk(START).is_some());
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
