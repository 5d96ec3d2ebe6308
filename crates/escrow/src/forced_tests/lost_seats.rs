//! Sales and refunds that wait for lost seats: in great numbers, and through further restores and forces.

use seamline_core::limits::SEATS_MAX;

use super::*;

impl Side {
    /// Has the root and any stock scope act on some edits. The item need not exist.
    pub(super) fn send(&mut self, edits: Vec<Edit>) {
        self.counter += 1;
        let dot = Dot { writer: WriterId::of_run(DeviceId(0), RunId(self.counter)), sequence: 1 };
        self.merge(Group { dot, home: self.home, edits });
        for scope in [self.stock_scope, Some(root())].repeat(3).into_iter().flatten() {
            self.decide(scope, |_| ());
        }
    }

    /// Returns the size of the decision.
    fn create(&mut self, item: &str, supply: Supply) -> usize {
        self.counter += 1;
        let (id, changes) = (RequestId(self.counter), vec![(item.into(), StockChange::Create(supply))]);
        let request = StockRequest { id, scope: root(), changes, dry_run: false, key: None };
        self.decide(root(), |draft| draft.change_stock(DeviceId(0), &request)).unwrap();
        codec::encoded_len(self.log.last().unwrap())
    }
}

pub(super) fn lost_grant(item: &str, number: u64) -> Grant {
    let (holder, claim) = (HolderId::of_life(DeviceId(0), LifeId(0)), ClaimId(number));
    let (item, incarnation) = (item.into(), Incarnation::FIRST);
    Grant { scope: root(), item, lender: root(), number: number << 32, holder, claim, incarnation }
}

fn numbered_seats(count: u64) -> Supply {
    Supply::Seats(SeatMap(vec![(0..count).map(|seat| seat.to_string()).collect()]))
}

fn sale_of_numbered_seat(grant: &Grant, seat: u64) -> Vec<Edit> {
    made_up_word(grant, (seat..seat + 1).into(), &seat.to_string())
}

/// About 8 KiB, which any device that may refund can send for any holder.
fn large_refund(grant: Grant) -> Edit {
    Return::new(grant, every_other(0, 4096), false).refund_edit()
}

#[test]
fn made_up_refunds_of_an_item_that_is_yet_to_come_do_not_swell_its_creation() {
    let mut side = Side::empty(None);
    let grant =
        |device| Grant { holder: HolderId::of_life(DeviceId(device), LifeId(0)), ..lost_grant(ITEM, 1) };
    side.send((0..500).map(grant).map(large_refund).collect());
    let bytes = side.create(ITEM, row("A B"));
    assert!(bytes < 1 << 10, "the creation takes {bytes} bytes");
}

#[test]
fn nor_do_they_crowd_out_an_honest_refund() {
    for (is_restored, depot) in [false, true].into_iter().flat_map(|it| [(it, None), (it, Some(scopes()[2]))])
    {
        let (mut side, grant) = (Side::empty(depot), lost_grant(ITEM, 1));
        if is_restored {
            side.restore();
        }
        side.send((2..200).map(|number| large_refund(lost_grant(ITEM, number))).collect());
        side.send(made_up_word(&grant, (0..2).into(), "B A"));
        side.send(vec![Return::new(grant, (0..1).into(), false).refund_edit()]);
        side.create(ITEM, row("A B"));
        side.send(Vec::new());
        let Item { free, frozen, .. } = side.item(depot.unwrap_or(root()));
        assert_eq!(&free | &frozen, (1..2).into(), "a refunded seat stays sold: {is_restored}, {depot:?}");
    }
}

/// A leader reads 2 MiB a second for heavy returns. Meanwhile their seats can be released, or added, and sold again.
#[test]
fn the_late_sales_of_a_block_of_seats_that_was_sold_one_by_one_are_not_held_up() {
    const SEATS: u64 = 2000;
    for (is_restored, is_lost) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut side = Side::with(if is_lost { row("A") } else { numbered_seats(SEATS) });
        if is_restored {
            side.restore();
        }
        side.send((0..SEATS).flat_map(|seat| sale_of_numbered_seat(&lost_grant(ITEM, 1), seat)).collect());
        let seconds = side.read_bytes >> 21;
        assert!(seconds < 3, "they take {seconds} s: {is_restored}, {is_lost}");
    }
}

#[test]
fn one_device_can_have_sold_all_of_a_lost_map_whatever_its_item_is_called() {
    let (mut side, item, seats) = (Side::empty(None), "x".repeat(128), SEATS_MAX as u64);
    side.restore();
    side.send(
        (0..seats).flat_map(|seat| sale_of_numbered_seat(&lost_grant(&item, seat + 1), seat)).collect(),
    );
    side.create(&item, numbered_seats(seats));
    let free = side.decide(root(), |draft| draft.item(&item).map(|it| it.free.len() + it.frozen.len()));
    assert_eq!(free, Some(0), "sold seats are on sale again");
}

#[test]
fn and_it_can_have_sold_and_refunded_the_map_twice_before() {
    let (mut side, seats) = (Side::empty(None), SEATS_MAX as u64);
    side.restore();
    let labels = Vec::from_iter((0..seats).map(|it| it.to_string())).join(" ");
    for grant in [1, 2].map(|number| lost_grant(ITEM, number)) {
        side.send(made_up_word(&grant, (0..seats).into(), &labels));
        side.send(vec![Return::new(grant, (0..seats).into(), false).refund_edit()]);
    }
    side.send(sale_of_numbered_seat(&lost_grant(ITEM, 3), 0));
    side.create(ITEM, numbered_seats(seats));
    side.send(Vec::new());
    assert!(side.change(StockChange::ReleaseAll));
    assert!(sells(&mut side, "1"));
    assert!(!sells(&mut side, "0"), "a sold seat is on sale again");
}

/// Uses up all the room that device 0 has for waiting sales, with seats that are never added.
fn fill_share(side: &mut Side) {
    let seats = 2 * SEATS_MAX as u64;
    let labels = Vec::from_iter((0..seats).map(|it| format!("never{it}"))).join(" ");
    side.send(made_up_word(&Grant { number: 99, ..lost_grant(ITEM, 1) }, (0..seats).into(), &labels));
}

#[test]
fn a_seat_is_never_on_sale_although_its_sale_has_found_no_room_to_wait() {
    for (is_restored, depot) in [false, true].into_iter().flat_map(|it| [(it, None), (it, Some(scopes()[2]))])
    {
        let (mut side, keeper) = (Side::empty(depot), depot.unwrap_or(root()));
        if is_restored {
            side.restore();
        }
        fill_share(&mut side);
        side.send(made_up_word(&lost_grant(ITEM, 1), (0..1).into(), "B"));
        side.create(ITEM, row("A B"));
        assert_eq!(side.item(keeper).free, (0..1).into(), "a sold seat is on sale: {is_restored}, {depot:?}");
        side.send(Vec::new());
        let Item { free, frozen, .. } = side.item(keeper);
        assert_eq!(&free | &frozen, (0..1).into(), "B is not sold: {is_restored}, {depot:?}");
    }
}

#[test]
fn but_one_that_can_never_be_booked_freezes_no_seat() {
    for (is_restored, is_full) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut side, grant) = (Side::empty(None), lost_grant(ITEM, 1));
        if is_restored {
            side.restore();
        }
        if is_full {
            fill_share(&mut side);
        }
        side.send(made_up_word(&grant, (1 << 40..(1 << 40) + 1).into(), "B"));
        side.send(made_up_word(&grant, (0..1).into(), "C"));
        side.create(ITEM, row("A B"));
        side.send(made_up_word(&grant, (0..1).into(), "A"));
        assert!(side.change(StockChange::Add(row("C"))));
        side.settle();
        assert_eq!(
            side.item(root()).free,
            (1..3).into(),
            "unsold seats are off sale: {is_restored}, {is_full}"
        );
    }
}

#[test]
fn a_small_sale_does_not_read_all_the_large_ones_that_are_postponed_beside_it() {
    let (mut side, grant) = (Side::with(numbered_seats(200)), lost_grant(ITEM, 1));
    side.restore();
    fill_share(&mut side);
    let sale = |first: u64, seats: &[SeatPrint]| {
        Return::late_sale(grant.clone(), (first..first + seats.len() as u64).into()).of_seats(seats).edit()
    };
    let never_added = vec![SeatPrint::of("never"); 80_000];
    side.send((1..=16).map(|it| sale(it << 20, &never_added)).collect());

    let seats = Vec::from_iter((0..200).map(|it: u64| SeatPrint::of(&it.to_string())));
    let small = (0..100).map(|first| sale(first, &seats)).min_by_key(|edit| edit.key.clone()).unwrap();
    let (key, dot) = (small.key.clone(), Dot { writer: WriterId([1; 10]), sequence: 1 });
    side.merge(Group { dot, home: side.home, edits: vec![small] });
    let scopes = scopes();
    let cut = MemoryCut { scopes: &side.rows, scope: root(), root_and_sites: &scopes, may_be_forged: false };
    let cut = Cut(cut, side.incarnation, None);
    let bytes = side.books.get_mut(&root()).unwrap().draft(&cut).take_returns(&key);
    assert!(bytes < 1 << 20, "it reads {bytes} bytes, which every heavy grant must wait for");
}

#[test]
fn the_booked_part_of_such_a_sale_is_not_booked_again_after_its_refund() {
    for is_restored in [false, true] {
        let (mut side, grant) = (Side::with(row("A")), lost_grant(ITEM, 1));
        if is_restored {
            side.restore();
        }
        fill_share(&mut side);
        side.send(made_up_word(&grant, (0..3).into(), "A B C"));
        side.refund(&grant, (0..1).into());
        assert!(side.change(StockChange::Add(row("B"))));
        side.refund(&grant, (1..2).into());
        assert!(side.change(StockChange::Add(row("D C"))));
        side.settle();
        assert!(side.change(StockChange::ReleaseAll));
        let on_sale = ["A", "B", "C", "D"].map(|seat| sells(&mut side, seat));
        assert_eq!(on_sale, [true, true, false, true], "{is_restored}");
    }
}

#[test]
fn a_sale_reaches_its_keeper_although_the_roots_cut_lacks_the_items_creation() {
    for is_restored in [false, true] {
        let depot = scopes()[2];
        let mut side = Side::empty(Some(depot));
        if is_restored {
            side.restore();
        }
        let edits = made_up_word(&lost_grant(ITEM, 1), (0..1).into(), "B");
        let key = edits[0].key.clone();
        side.merge(Group { dot: Dot { writer: WriterId([1; 10]), sequence: 1 }, home: side.home, edits });
        let (scopes, changes) = (scopes(), vec![(ITEM.into(), StockChange::Create(row("A B")))]);
        let request = StockRequest { id: RequestId(1), scope: root(), changes, dry_run: false, key: None };
        let cut =
            MemoryCut { scopes: &side.rows, scope: root(), root_and_sites: &scopes, may_be_forged: false };
        let (cut, book) = (Cut(cut, side.incarnation, Some(depot)), side.books.get_mut(&root()).unwrap());
        let mut draft = book.draft(&cut);
        draft.change_stock(DeviceId(0), &request).unwrap();
        let creation = draft.finish().unwrap();
        let mut draft = book.draft(&cut);
        draft.take_returns(&key);
        [creation, draft.finish().unwrap()].into_iter().for_each(|group| side.merge(group));
        side.send(Vec::new());
        assert_eq!(side.item(depot).free, (0..1).into(), "a sold seat is on sale again: {is_restored}");
    }
}

#[test]
fn the_creation_of_an_item_fits_a_frame_however_many_tills_have_made_up_its_sales() {
    let (mut side, item, seats) = (Side::empty(None), "x".repeat(128), SEATS_MAX as u64);
    side.restore();
    for device in 1..=5 {
        let holder = HolderId::of_life(DeviceId(device), LifeId(0));
        let sale =
            |number| sale_of_numbered_seat(&Grant { holder, ..lost_grant(&item, number) }, number % 100);
        side.send((1..=2 * seats).flat_map(sale).collect());
    }
    side.send(sale_of_numbered_seat(&lost_grant(&item, 1), 100));
    let bytes = side.create(&item, numbered_seats(102));
    assert!(bytes < 8 << 20, "the creation takes {bytes} bytes");
    let head = side.rows[&root()].row(&Item::key(&item));
    let head: Head = codec::decode(head.value().unwrap()).unwrap();
    assert_eq!(head.outline.free, (101..102).into(), "they have crowded out an honest sale");
}

#[test]
fn sales_that_are_taken_together_are_each_booked_once_and_on_their_own_grant() {
    const SEATS: u64 = 1000;
    for is_restored in [false, true] {
        let (mut side, grant) = (Side::with(row("A")), lost_grant(ITEM, 1));
        if is_restored {
            side.restore();
        }
        assert!(side.change(StockChange::Add(numbered_seats(SEATS))));
        let namesake = Grant { holder: HolderId([6; 10]), ..grant.clone() };
        let sale = |seat| sale_of_numbered_seat(if seat % 10 == 0 { &namesake } else { &grant }, seat);
        // The last hundred are yet to be added, and the first is refunded before it is sold.
        side.refund(&grant, (1..2).into());
        side.send((0..SEATS + 100).flat_map(sale).collect());
        side.refund(&namesake, (0..SEATS).into());
        let more = Vec::from_iter((SEATS..SEATS + 100).map(|it| it.to_string()));
        assert!(side.change(StockChange::Add(row(&more.join(" ")))));
        side.settle();
        let Item { free, frozen, .. } = side.item(root());
        let unsold = (0..SEATS).step_by(10).chain([1]).map(|seat| seat + 1).chain([0]).collect();
        assert_eq!((&free | &frozen, out_twice(&side)), (unsold, vec![]), "{is_restored}");
        assert_eq!(side.rows[&root()].scan(&format!("{RETURN_PREFIX}+")), []);
    }
}

#[test]
fn late_sales_are_not_held_up_although_their_seats_were_added_again_in_another_order() {
    for seats in [3000, SEATS_MAX as u64 - 1] {
        let mut side = Side::with(row("A"));
        side.restore();
        assert!(side.change(StockChange::Add(numbered_seats(seats))));
        side.send((0..seats).flat_map(|seat| sale_of_numbered_seat(&lost_grant(ITEM, 1), seat)).collect());
        let seconds = side.read_bytes >> 21;
        assert!(seconds < 3, "sold seats stay on sale for {seconds} s");
    }
}

#[test]
fn a_sale_that_one_epoch_has_booked_and_refunded_is_not_booked_again_for_the_other() {
    for is_booked_by_old in [true, false] {
        let (mut old, word) = lose_added_seats();
        let Op::Write { value, .. } = &word[0].op else { unreachable!() };
        let Return { grant, sold, .. } = codec::decode(value).unwrap();
        old.merge(Group { dot: Dot { writer: WriterId([1; 10]), sequence: 1 }, home: old.home, edits: word });
        let mut forced = old.divide();
        [&mut old, &mut forced].into_iter().for_each(Side::settle);
        let booker = if is_booked_by_old { &mut old } else { &mut forced };
        assert!(booker.change(StockChange::Add(row("C B"))));
        booker.refund(&grant, sold);
        forced.heal(old);
        assert!(forced.change(StockChange::ReleaseAll));
        assert!(sells(&mut forced, "B"), "a refunded seat stays sold: {is_booked_by_old}");
    }
}

#[test]
fn refunds_that_wait_for_their_sale_stand_whichever_epoch_took_them() {
    let (mut old, grant) = (Side::with(row("A B")), lost_grant(ITEM, 1));
    old.restore();
    let mut forced = old.divide();
    old.refund(&grant, (0..1).into());
    forced.refund(&grant, (1..2).into());
    forced.heal(old);
    forced.upload(made_up_word(&grant, (0..2).into(), "A B"));
    assert_eq!(forced.item(root()).frozen, (0..2).into(), "a refunded seat stays sold");
}

#[test]
fn so_does_one_whose_sale_the_other_epoch_has_booked() {
    for (is_restored, is_booked_by_old) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut old, grant) = (Side::with(row("A")), lost_grant(ITEM, 1));
        if is_restored {
            old.restore();
        }
        let mut forced = old.divide();
        let (booker, other) =
            if is_booked_by_old { (&mut old, &mut forced) } else { (&mut forced, &mut old) };
        booker.upload(made_up_word(&grant, (0..1).into(), "A"));
        other.refund(&grant, (0..1).into());
        forced.heal(old);
        assert!(forced.change(StockChange::ReleaseAll));
        assert!(sells(&mut forced, "A"), "a refunded seat stays sold: {is_restored}, {is_booked_by_old}");
    }
}

#[test]
fn a_seat_is_booked_although_a_force_has_given_it_the_place_of_one_that_is_back_from_that_grant() {
    let (mut old, grant) = (Side::with(row("A")), lost_grant(ITEM, 1));
    let mut forced = old.divide();
    assert!(old.change(StockChange::Add(row("B"))) && forced.change(StockChange::Add(row("C"))));
    forced.upload(made_up_word(&grant, (2..3).into(), "C"));
    forced.refund(&grant, (2..3).into());
    forced.heal(old);
    forced.upload(made_up_word(&grant, (1..2).into(), "B"));
    assert_eq!(["B", "C"].map(|seat| sells(&mut forced, seat)), [false, true], "B is sold twice");
}

proptest! {
    /// Two grants of two lost seats each. At some step there is another restore, or a force whose sides then share the steps.
    #[test]
    fn a_lost_seat_has_its_buyer_after_another_restore_or_a_force(
        (is_restored, is_forced) in any::<(bool, bool)>(),
        first_order in Just(seats("B C D E")).prop_shuffle(),
        steps in Just(Vec::from_iter(0..12usize)).prop_shuffle(),
        (sales, refunds, sides) in any::<([bool; 4], [bool; 4], [bool; 12])>(),
        moment in 0..12usize,
    ) {
        for is_full in [false, true] {
            let (mut side, mut forced) = (Side::with(row("A")), None);
            if is_restored {
                side.restore();
            }
            if is_full {
                fill_share(&mut side);
            }
            for (index, step) in steps.iter().copied().enumerate() {
                if index == moment && is_forced {
                    forced = Some(side.divide());
                } else if index == moment {
                    side.settle();
                    side.restore();
                }
                let at = step % 4;
                let (grant, unit) = (lost_grant(ITEM, 1 + at as u64 / 2), Units::from(at as u64 + 1..at as u64 + 2));
                let here = forced.as_mut().filter(|_| sides[step]).unwrap_or(&mut side);
                match step / 4 {
                    0 => prop_assert!(here.change(StockChange::Add(row(&first_order[(at + moment) % 4])))),
                    1 if sales[at] => here.upload(made_up_word(&grant, unit, &first_order[at])),
                    2 if sales[at] && refunds[at] => here.refund(&grant, unit),
                    _ => {}
                }
            }
            if let Some(mut forced) = forced {
                forced.heal(side);
                side = forced;
            }
            side.settle();
            prop_assert!(side.change(StockChange::ReleaseAll));
            for (at, label) in first_order.iter().enumerate() {
                let is_on_sale = sells(&mut side, label);
                prop_assert!(!is_on_sale || !sales[at] || refunds[at], "{label} is sold twice");
                prop_assert!(is_on_sale || sales[at] && !refunds[at], "{label} is off sale");
            }
            // What has filled the share is one sale, and its count.
            let waiting = side.rows[&root()].scan(LOST_SEATS_PREFIX).len();
            prop_assert_eq!((out_twice(&side), waiting), (vec![], 2 * usize::from(is_full)));
        }
    }
}

/// What is left of waiting-4: only a host's allowance bounds this, and the seam does not.
#[test]
#[should_panic(expected = "one till's sales take")]
fn a_till_that_makes_up_sales_of_single_seats_gets_no_more_room() {
    let (mut side, seats) = (Side::empty(None), SEATS_MAX as u64);
    side.restore();
    let sale = |number| sale_of_numbered_seat(&lost_grant(ITEM, number), number % seats);
    side.send((1..=2 * seats).flat_map(sale).collect());
    let bytes = codec::encoded_len(&side.rows[&root()].scan(LOST_SEATS_PREFIX));
    assert!(bytes < 5 << 18, "one till's sales take {bytes} bytes");
}

/// The same, for sales that have found no room to wait.
#[test]
#[should_panic(expected = "one till's sales take")]
fn nor_does_one_whose_sales_are_postponed() {
    let (mut side, seats) = (Side::empty(None), SEATS_MAX as u64);
    side.restore();
    let labels = Vec::from_iter((0..seats).map(|it| it.to_string())).join(" ");
    side.send(
        (1..30).flat_map(|it| made_up_word(&lost_grant(ITEM, it), (0..seats).into(), &labels)).collect(),
    );
    let bytes = codec::encoded_len(&side.rows[&root()]);
    assert!(bytes < 5 << 18, "one till's sales take {bytes} bytes");
}

/// What is left of labels-6: a till of format 33 can still send this.
#[test]
#[should_panic(expected = "the seat is off sale, and on no loan")]
fn a_made_up_sale_and_its_refund_freeze_no_seat_that_is_on_sale() {
    let (mut side, grant) = (Side::with(row("A")), lost_grant(ITEM, 1));
    side.restore();
    assert!(side.change(StockChange::ReleaseAll));
    side.upload(made_up_word(&grant, (0..1).into(), "A"));
    side.refund(&grant, (0..1).into());
    assert!(sells(&mut side, "A"), "the seat is off sale, and on no loan");
}
