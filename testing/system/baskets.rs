//! No basket is refused for seats that its own lines, or its own till, are in the way of.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use seamline_core::limits::SEATS_MAX;
use seamline_core::rights::{SeatMap, Supply};
use seamline_device::{Basket, Need, Outcome};
use serde_json::{Value, json};

use crate::harness::*;

fn together(count: u64) -> Value {
    json!({ "item": "hall", "together": count, "price": 1 })
}

async fn box_office(cluster: &Cluster, rows: Value) -> Staff {
    let mut till = Staff::join(cluster, "till", north()).await;
    till.until(json!({ "op": "create_items", "items": [{ "item": "hall", "seats": rows }] }), json!({}))
        .await;
    till
}

async fn hold(till: &mut Staff, seat: &str) {
    till.until(json!({ "op": "hold", "item": "hall", "seats": [seat] }), json!({ "outcome": "held" })).await;
}

/// One try, with all the time that a busy machine may need.
async fn sell_once(till: &mut Staff, lines: &[Value]) -> Value {
    till.ask(json!({ "op": "sell", "sale": sale("s"), "lines": lines, "wait_ms": 60_000 })).await
}

#[tokio::test]
async fn no_line_takes_the_seats_that_a_choosier_one_needs() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B", "C", "D"], ["E", "F"], ["G"]])).await;
    let any = json!({ "item": "hall", "count": 1, "price": 1 });
    let named = json!({ "item": "hall", "seats": ["A"], "price": 1 });
    let answer = sell_once(&mut till, &[any, together(2), together(3), named]).await;
    let seats = [json!(["G"]), json!(["E", "F"]), json!(["B", "C", "D"]), json!(["A"])];
    assert_has(
        &answer,
        json!({ "outcome": "confirmed", "lines": seats.map(|seats| json!({ "seats": seats })) }),
    );
}

#[tokio::test]
async fn nor_is_a_pending_sale_declined_for_that() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B", "C", "D"]])).await;
    till.go_offline(&cluster).await;
    let lines = [together(2), json!({ "item": "hall", "seats": ["A"], "price": 1 })];
    let answer = till.ask(json!({ "op": "sell", "sale": sale("s"), "lines": lines, "pending": true })).await;
    assert_eq!(answer["outcome"], "pending");
    till.go_online(&cluster, &[1, 2, 3]).await;
    assert_has(&till.event(json!({ "event": "settled" })).await, json!({ "outcome": "confirmed" }));
}

#[tokio::test]
async fn neighbours_that_were_held_one_by_one_are_sold_together_offline() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A"], ["B", "C", "D"]])).await;
    for seat in ["C", "A", "B"] {
        hold(&mut till, seat).await;
    }
    till.go_offline(&cluster).await;
    assert_has(&sell_once(&mut till, &[together(3)]).await, json!({ "reason": "offline" }));
    let answer = sell_once(&mut till, &[together(2)]).await;
    assert_has(&answer, json!({ "outcome": "confirmed", "lines": [{ "seats": ["B", "C"] }] }));
}

#[tokio::test]
async fn three_parties_of_one_basket_are_seated_however_they_fit() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B", "C", "D"], ["E", "F", "G"]])).await;
    let answer = sell_once(&mut till, &[3, 2, 2].map(together)).await;
    assert_eq!(answer["outcome"], "confirmed", "the parties would have fitted");
}

#[tokio::test]
async fn a_held_seat_is_sold_together_with_a_free_neighbour() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B"]])).await;
    hold(&mut till, "A").await;
    let answer = sell_once(&mut till, &[together(2)]).await;
    assert_eq!(answer["outcome"], "confirmed", "one seat is its own, and the other is free");
}

#[tokio::test]
async fn and_so_it_is_however_many_the_till_holds() {
    sell_last_held_seat_with_its_neighbour(labels(&Vec::from_iter(0..=1000))).await;
}

#[tokio::test]
async fn even_if_that_is_all_but_one_seat_of_the_largest_map() {
    let longest_labels = (1..SEATS_MAX).map(|seat| format!("{seat:064}"));
    sell_last_held_seat_with_its_neighbour(longest_labels.collect()).await;
}

async fn sell_last_held_seat_with_its_neighbour(held: Vec<String>) {
    let cluster = Cluster::start(3).await;
    let mut rows = Vec::from_iter(held.iter().map(|seat| vec![seat.as_str()]));
    rows.last_mut().unwrap().push("free");
    let mut till = box_office(&cluster, json!(rows)).await;
    for seats in held.chunks(400) {
        let hold = json!({ "op": "hold", "item": "hall", "seats": seats, "wait_ms": 60_000 });
        till.until(hold, json!({ "outcome": "held" })).await;
    }
    let answer = sell_once(&mut till, &[together(2)]).await;
    assert_eq!(answer["outcome"], "confirmed", "its last seat has a free neighbour");
}

#[tokio::test]
async fn a_party_that_fits_on_held_seats_sits_there() {
    let cluster = Cluster::start(3).await;
    let mut till = box_office(&cluster, json!([["A", "B", "C", "D", "E", "F", "G", "H"]])).await;
    hold(&mut till, "G").await;
    hold(&mut till, "H").await;
    let answer = sell_once(&mut till, &[2, 3].map(together)).await;
    assert_has(&answer, json!({ "lines": [{ "seats": ["G", "H"] }, { "seats": ["A", "B", "C"] }] }));
}

/// Each party needs one free seat, and there are two. The claims must overlap, so there are many rounds.
#[tokio::test]
async fn nobody_is_refused_for_the_held_seats_of_a_party_ahead() {
    let cluster = Cluster::start(3).await;
    let till = cluster.operator("till", north()).await;
    for item in (0..30).map(|round| format!("hall-{round}")) {
        let seats = Supply::Seats(SeatMap(vec![labels(&[10, 11, 12, 13]), labels(&[20, 21, 22, 23])]));
        eventually("a hall", async || till.create_item(north(), &item, seats.clone()).await.is_ok()).await;
        let held = Need::seats(north(), &item, labels(&[10, 11, 12, 20, 21, 22]));
        eventually("a hold", async || till.hold(held.clone(), PATIENCE).await.unwrap().is_ok()).await;
        let sell = async |size| {
            let basket = Basket::new([Need::together(north(), &item, size)]).wait(PATIENCE);
            till.spend(basket, |transaction, _| transaction.add(north(), "sold", 1)).await.unwrap()
        };
        // This has its router cache the item.
        assert!(matches!(sell(5).await, Outcome::Refused(_)));
        for outcome in <[_; 2]>::from(tokio::join!(sell(4), sell(4))) {
            assert!(matches!(outcome, Outcome::Confirmed(_)), "{item} has room for both: {outcome:?}");
        }
    }
}

/// A seat is ten times its row, plus its place in that.
#[derive(Debug, Clone, Copy)]
enum Line {
    Named(u64),
    Together(u64),
    Any(u64),
}

impl Line {
    fn size(&self) -> u64 {
        if let Self::Together(count) | Self::Any(count) = *self { count } else { 1 }
    }
}

/// Tries every way, with no regard to order.
fn can_seat(lines: &[Line], seats: &[u64]) -> bool {
    let Some((line, rest)) = lines.split_first() else { return true };
    let leaves_room = |first: u64, count: u64| {
        let left =
            Vec::from_iter(seats.iter().copied().filter(|seat| !(first..first + count).contains(seat)));
        left.len() + count as usize == seats.len() && can_seat(rest, &left)
    };
    match *line {
        Line::Named(seat) => leaves_room(seat, 1),
        Line::Together(count) => seats.iter().any(|&first| leaves_room(first, count)),
        Line::Any(_) => {
            lines.iter().map(Line::size).sum::<u64>() <= seats.len() as u64 && can_seat(rest, seats)
        }
    }
}

/// Lines that nearly fill some seats. Most are parties.
fn draw_lines(dice: &mut StdRng, seats: &[u64]) -> Vec<Line> {
    let (mut lines, mut unnamed) = (Vec::new(), seats.to_vec());
    unnamed.shuffle(dice);
    let mut room = seats.len().saturating_sub(dice.random_range(0..3)).max(1) as u64;
    while room > 0 && lines.len() < 5 {
        let (kind, count) = (dice.random_range(0..6), dice.random_range(2..=3).min(room));
        let (line, count) = match unnamed.pop() {
            Some(seat) if kind == 0 => (Line::Named(seat), 1),
            _ if kind == 1 => (Line::Any(count), count),
            _ => (Line::Together(count), count),
        };
        lines.push(line);
        room -= count;
    }
    lines
}

fn labels(seats: &[u64]) -> Vec<String> {
    seats.iter().map(u64::to_string).collect()
}

/// A basket for an item of its own.
#[derive(Debug)]
struct Case {
    item: String,
    lines: Vec<Line>,
    /// The till's seats, which came in two grants, and then another till's.
    holds: [Vec<u64>; 3],
    within_reach: Vec<u64>,
}

impl Case {
    async fn draw(item: String, is_offline: bool, dice: &mut StdRng, [till, rival]: [&mut Staff; 2]) -> Self {
        let last_row = dice.random_range(2..=3);
        let row = |row: u64| Vec::from_iter(row * 10..row * 10 + dice.random_range(2..=6));
        let rows = Vec::from_iter((1..=last_row).map(row));
        let items = [json!({ "item": item, "seats": Vec::from_iter(rows.iter().map(|row| labels(row))) })];
        till.until(json!({ "op": "create_items", "items": items }), json!({})).await;
        let (mut holds, mut free) = ([vec![], vec![], vec![]], Vec::new());
        for seat in rows.concat() {
            match dice.random_range(0..if is_offline { 10 } else { 20 }) {
                0 => holds[2].push(seat),
                draw @ 1..=8 => holds[draw % 2].push(seat),
                _ => free.push(seat),
            }
        }
        for (number, seats) in holds.iter().enumerate().filter(|(_, seats)| !seats.is_empty()) {
            let holder = if number == 2 { &mut *rival } else { &mut *till };
            let hold = json!({ "op": "hold", "item": item, "seats": labels(seats), "wait_ms": 60_000 });
            holder.until(hold, json!({ "outcome": "held" })).await;
        }
        let within_reach = [&holds[0][..], &holds[1], if is_offline { &[] } else { &free }].concat();
        Self { item, lines: draw_lines(dice, &within_reach), holds, within_reach }
    }

    async fn sell(&self, till: &mut Staff, may_pend: bool) -> Value {
        let item = &self.item;
        let lines = Vec::from_iter(self.lines.iter().map(|line| match *line {
            Line::Named(seat) => json!({ "item": item, "seats": labels(&[seat]), "price": 1 }),
            Line::Together(count) => json!({ "item": item, "together": count, "price": 1 }),
            Line::Any(count) => json!({ "item": item, "count": count, "price": 1 }),
        }));
        let sale = sale(item);
        till.ask(
            json!({ "op": "sell", "sale": sale, "lines": lines, "pending": may_pend, "wait_ms": 60_000 }),
        )
        .await
    }

    /// Returns whether it was sold.
    fn judge(&self, answer: &Value) -> bool {
        let is_sold = answer["outcome"] == "confirmed";
        let Self { lines, holds, within_reach, .. } = self;
        assert_eq!(
            is_sold,
            can_seat(lines, within_reach),
            "{lines:?} of {within_reach:?} with {holds:?}: {answer}"
        );
        let mut left = within_reach.clone();
        for (at, line) in lines.iter().enumerate().filter(|_| is_sold) {
            let given = answer["lines"][at]["seats"].as_array().unwrap().iter();
            let given = Vec::from_iter(given.map(|seat| seat.as_str().unwrap().parse::<u64>().unwrap()));
            assert!(
                given.len() as u64 == line.size() && can_seat(&[*line], &given),
                "{line:?} got {given:?}"
            );
            assert!(given.iter().all(|seat| left.contains(seat)), "{given:?} are not all of {left:?}");
            left.retain(|seat| !given.contains(seat));
        }
        is_sold
    }
}

async fn sells_just_what_can_be_seated(seed: u64, is_offline: bool, may_pend: bool) {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    let mut rival = Staff::join(&cluster, "rival", north()).await;
    let (mut dice, mut cases, mut answers) = (StdRng::seed_from_u64(seed), Vec::new(), Vec::new());
    for number in 0..80 {
        let tills = [&mut till, &mut rival];
        cases.push(Case::draw(format!("hall-{number}"), is_offline && !may_pend, &mut dice, tills).await);
    }
    if is_offline {
        till.go_offline(&cluster).await;
    }
    for case in &cases {
        answers.push(case.sell(&mut till, may_pend).await);
    }
    till.go_online(&cluster, &[1, 2, 3]).await;
    let mut sold = 0;
    for (case, mut answer) in cases.iter().zip(answers) {
        if answer["outcome"] == "pending" {
            answer = till.event(json!({ "event": "settled", "sale": sale(&case.item) })).await;
        }
        sold += u32::from(case.judge(&answer));
    }
    assert!((20..78).contains(&sold), "{sold} were sold, so the baskets are too easy or too hard");
}

#[tokio::test]
async fn a_basket_is_sold_just_if_its_tills_seats_and_the_free_ones_can_seat_it() {
    sells_just_what_can_be_seated(1, false, false).await;
}

#[tokio::test]
async fn so_is_a_pending_one() {
    sells_just_what_can_be_seated(2, true, true).await;
}

#[tokio::test]
async fn offline_it_is_sold_just_if_its_tills_seats_can() {
    sells_just_what_can_be_seated(3, true, false).await;
}

#[tokio::test]
async fn a_basket_with_too_many_ways_to_seat_its_parties_is_an_error_and_never_none_now() {
    let cluster = Cluster::start(3).await;
    let rows = [[26, 20, 32], [10, 15, 27], [20, 30, 34], [19, 36, 26], [36, 18, 10], [22, 13, 33]];
    let seats = |(row, sizes): (usize, &[u64; 3])| {
        Value::from_iter((0..sizes.iter().sum::<u64>()).map(|seat| format!("{row}-{seat}")))
    };
    let mut till = box_office(&cluster, rows.iter().enumerate().map(seats).collect()).await;
    let lines = Vec::from_iter(rows.concat().into_iter().map(together));
    for pending in [false, true] {
        let sell = json!({ "op": "sell", "sale": sale("s"), "lines": lines, "pending": pending });
        let error = till.whole_error(sell).await;
        assert_eq!(error["code"], "bad_request");
        assert!(error["message"].as_str().unwrap().contains("split it"), "{error}");
    }
    assert_eq!(sell_once(&mut till, &lines[..12]).await["outcome"], "confirmed");
}
