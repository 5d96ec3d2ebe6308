//! An item that was lost whole, and that is created again after word of its sales has come, perhaps across a force.

use seamline_core::rights::{Grant, Head, Item, Return, SeatPrint};
use seamline_core::{Dot, Incarnation, WriterId};
use seamline_escrow::{Book, Rows};

use super::*;

const FORCED_AT: u64 = 1 << 36;

/// One epoch's decision, which creates the item or takes word of a sale of its seat B.
fn decision(mut book: Book, creates: bool) -> Group {
    let (holder, claim, incarnation) = (claimant(0).holder, ClaimId(1), Incarnation::FIRST);
    let grant =
        Grant { scope: scope(), item: ITEM.into(), lender: scope(), number: 1, holder, claim, incarnation };
    let word = Return::late_sale(grant, (0..1).into()).of_seats(&[SeatPrint::of("B")]).edit();
    let mut rows = BTreeMap::<String, Row>::new();
    rows.entry(word.key.clone()).or_default().merge(Dot { writer: WriterId([1; 10]), sequence: 1 }, &word.op);
    let mut draft = book.draft(&rows);
    if creates {
        let seats = Supply::Seats(SeatMap(vec![vec!["A".into(), "B".into()]]));
        let changes = vec![(ITEM.into(), StockChange::Create(seats))];
        let request = StockRequest { id: RequestId(1), scope: scope(), changes, dry_run: false, key: None };
        draft.change_stock(DeviceId(0), &request).unwrap();
    } else {
        draft.take_returns(&word.key);
    }
    draft.finish().unwrap()
}

fn merge(rows: &mut BTreeMap<String, Row>, Group { dot, edits, .. }: Group, mut leader: Option<&mut Leader>) {
    for Edit { key, op, .. } in edits {
        let row = rows.entry(key.clone()).or_default();
        row.merge(dot, &op);
        leader
            .iter_mut()
            .for_each(|leader| leader.note_row(&key, row, crate::Inflow::of(&key, row).as_ref()));
    }
}

#[test]
fn a_sold_seat_is_not_on_sale_although_only_the_other_epoch_heard_of_its_sale() {
    for (is_created_by_old, is_leader_new) in [(false, false), (false, true), (true, false), (true, true)] {
        let writer = WriterId::of_forced_seam(scope(), FORCED_AT);
        let overruled = vec![Dot { writer: WriterId::of_seam(scope()), sequence: 0 }];
        let charter = Charter { writer, overruled, ..Charter::first(scope(), Vec::new(), 1) };
        let (mut rows, mut now, mut mark) = (BTreeMap::new(), Moment::default(), FORCED_AT + 1);
        merge(&mut rows, decision(Book::new(scope(), FORCED_AT).kept_by(writer), !is_created_by_old), None);
        let mut leader = Leader::new(scope(), &charter, 1, mark, &rows);
        assert_eq!(leader.decide(now, &rows), None);

        merge(&mut rows, decision(Book::new(scope(), 0), is_created_by_old), Some(&mut leader));
        if is_leader_new {
            leader = Leader::new(scope(), &charter, 2, mark, &rows);
        }
        while let Some(at) = leader.due_at().filter(|&at| at < Moment::default() + Duration::from_secs(5)) {
            now = at.max(now);
            if let Some(group) = leader.decide(now, &rows) {
                merge(&mut rows, group, Some(&mut leader));
                mark += 1;
                leader.settle(now, mark);
            }
        }
        let head: Head =
            seamline_core::codec::decode(&rows.row(&Item::key(ITEM)).decided().unwrap().value).unwrap();
        let Item { free, frozen, .. } = head.outline;
        assert_eq!(&free | &frozen, (0..1).into(), "B is not sold: {is_created_by_old}, {is_leader_new}");
    }
}

/// Lets a leader decide until it has nothing left to do. Returns the item as each decision has left it.
fn run(leader: &mut Leader, rows: &mut BTreeMap<String, Row>, now: &mut Moment) -> Vec<Item> {
    let (mut items, end) = (Vec::new(), *now + Duration::from_secs(5));
    while let Some(at) = leader.due_at().filter(|&at| at < end) {
        *now = at.max(*now);
        if let Some(group) = leader.decide(*now, &*rows) {
            let mark = group.dot.sequence;
            merge(rows, group, Some(leader));
            leader.settle(*now, mark);
            let head = rows.row(&Item::key(ITEM));
            items.extend(head.value().map(|it| seamline_core::codec::decode::<Head>(it).unwrap().outline));
        }
    }
    items
}

#[test]
fn a_sold_seat_is_never_on_sale_although_its_device_has_too_many_sales_waiting() {
    for is_leader_new in [false, true] {
        let (mut rows, mut now) = (BTreeMap::new(), Moment::default());
        let mut leading = leader(1, 0, &rows);
        let never_added = Vec::from_iter((0..20_000).map(|it: u64| SeatPrint::of(&it.to_string())));
        for (number, seats) in [(1, never_added), (2, vec![SeatPrint::of("B")])] {
            let (holder, claim, incarnation) = (claimant(0).holder, ClaimId(number), Incarnation::FIRST);
            let grant = Grant {
                scope: scope(),
                item: ITEM.into(),
                lender: scope(),
                number,
                holder,
                claim,
                incarnation,
            };
            let edits =
                vec![Return::late_sale(grant, (0..seats.len() as u64).into()).of_seats(&seats).edit()];
            let dot = Dot { writer: WriterId([1; 10]), sequence: number };
            merge(&mut rows, Group { dot, home: scope(), edits }, Some(&mut leading));
            run(&mut leading, &mut rows, &mut now);
        }
        if is_leader_new {
            leading = leader(2, leading.settled(), &rows);
        }
        let seats = |label: &str| Supply::Seats(SeatMap(vec![vec![label.into()]]));
        let mut items = Vec::new();
        for (change, id) in
            [StockChange::Create(seats("A")), StockChange::Add(seats("B"))].into_iter().zip(1..)
        {
            let changes = vec![(ITEM.into(), change)];
            let request =
                StockRequest { id: RequestId(id), scope: scope(), changes, dry_run: false, key: None };
            leading.take_request(now, (ServerId(0), RequestNumber(id)), Request::Stock(DeviceId(0), request));
            items.extend(run(&mut leading, &mut rows, &mut now));
        }
        assert!(
            items.iter().all(|item| item.free == (0..1).into()),
            "a sold seat is on sale: {is_leader_new}"
        );
        let last = items.last().unwrap();
        assert!(last.stock == 2 && last.frozen.is_empty(), "its sale is not booked: {is_leader_new}");
    }
}

/// Word of the sale of some seats, on a grant of a device.
fn word(device: usize, number: u64, seats: &[SeatPrint]) -> Group {
    let (holder, claim, incarnation) = (claimant(device).holder, ClaimId(number), Incarnation::FIRST);
    let grant =
        Grant { scope: scope(), item: ITEM.into(), lender: scope(), number, holder, claim, incarnation };
    let edits = vec![Return::late_sale(grant, (0..seats.len() as u64).into()).of_seats(seats).edit()];
    Group { dot: Dot { writer: WriterId([1; 10]), sequence: number }, home: scope(), edits }
}

#[test]
fn nor_is_it_just_after_an_election_although_other_tills_have_taken_all_the_room() {
    let (mut rows, mut now) = (BTreeMap::new(), Moment::default());
    let mut leading = leader(1, 0, &rows);
    // Ever smaller sales leave no room at all.
    let sizes = [1 << 16; 16].into_iter().chain((0..16).rev().flat_map(|bits| [1 << bits; 2]));
    let made_up =
        sizes.zip(0x100..).map(|(size, it)| word(it, it as u64, &vec![SeatPrint::of("never"); size]));
    for group in made_up.chain([word(0, 0x999, &[SeatPrint::of("B")])]) {
        merge(&mut rows, group, Some(&mut leading));
        run(&mut leading, &mut rows, &mut now);
    }
    leading = leader(2, leading.settled(), &rows);
    let seats = Supply::Seats(SeatMap(vec![vec!["A".into(), "B".into()]]));
    let changes = vec![(ITEM.into(), StockChange::Create(seats))];
    let request = StockRequest { id: RequestId(1), scope: scope(), changes, dry_run: false, key: None };
    leading.take_request(now, (ServerId(0), RequestNumber(1)), Request::Stock(DeviceId(0), request));
    let items = run(&mut leading, &mut rows, &mut now);
    assert_eq!(items.last().unwrap().free, (0..1).into(), "its sale is not booked");
    assert!(items.iter().all(|item| item.free == (0..1).into()), "a sold seat is on sale");
}

#[test]
fn a_claim_waits_for_the_sales_that_one_decision_has_no_room_to_book() {
    let (mut rows, mut now) = (BTreeMap::new(), Moment::default());
    let mut leading = leader(1, 0, &rows);
    let changes = vec![(ITEM.into(), StockChange::Create(Supply::Count(SEATS)))];
    let request = StockRequest { id: RequestId(1), scope: scope(), changes, dry_run: false, key: None };
    leading.take_request(now, (ServerId(0), RequestNumber(1)), Request::Stock(DeviceId(0), request));
    run(&mut leading, &mut rows, &mut now);
    for number in 1..=SEATS {
        merge(&mut rows, word(1, number, &[SeatPrint::of("any")]), Some(&mut leading));
    }
    let claim = Request::Claim(claimant(0), claim_of(0, Want::Count(1)));
    leading.take_request(now, (ServerId(0), RequestNumber(2)), claim);
    let last = run(&mut leading, &mut rows, &mut now).pop().unwrap();
    assert_eq!((last.free.len(), last.open_loans), (0, 0), "a unit that was sold is lent");
}
