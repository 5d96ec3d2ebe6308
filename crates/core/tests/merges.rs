//! The merges, checked against a specification that is written in terms of who saw what.

use std::collections::BTreeSet;

use proptest::prelude::*;
use seamline_core::{Bytes, Dot, Op, Row, Units, WriterId, codec, register};

const WRITERS: usize = 4;

#[derive(Debug, Clone)]
enum Action {
    Write(u8),
    /// With its writer's clock, which may show anything.
    TimedWrite(u64, u8),
    Remove,
    Add(i64),
    Spend(u64, u64),
    HandBack(u64, u64),
    /// Learn all that another writer knows.
    Sync(usize),
}

#[derive(Debug)]
struct Event {
    dot: Dot,
    op: Op,
    /// For a timed write, the clock and the value.
    timed: Option<(u64, u8)>,
    /// The indexes of the events that happened before this one.
    past: BTreeSet<usize>,
}

fn actions() -> impl Strategy<Value = Vec<(usize, Action)>> {
    let action = prop_oneof![
        3 => (0..4u8).prop_map(Action::Write),
        3 => (prop_oneof![0..3u64, 0..1u64 << 48], any::<u8>()).prop_map(|(clock, value)| Action::TimedWrite(clock, value)),
        1 => Just(Action::Remove),
        1 => any::<i64>().prop_map(Action::Add),
        1 => (0..20u64, 1..4u64).prop_map(|(first, count)| Action::Spend(first, count)),
        1 => (0..20u64, 1..4u64).prop_map(|(first, count)| Action::HandBack(first, count)),
        3 => (0..WRITERS).prop_map(Action::Sync),
    ];
    prop::collection::vec((0..WRITERS, action), 0..40)
}

fn merge_all<'a>(events: impl IntoIterator<Item = &'a Event>) -> Row {
    let mut row = Row::default();
    events.into_iter().for_each(|event| row.merge(event.dot, &event.op));
    row
}

/// Plays the actions, each writer editing the row as it sees it.
fn history(actions: Vec<(usize, Action)>) -> Vec<Event> {
    let mut events: Vec<Event> = Vec::new();
    let mut known = vec![BTreeSet::new(); WRITERS];
    for (writer, action) in actions {
        let replaces = merge_all(known[writer].iter().map(|&index| &events[index])).dots();
        let timed = if let Action::TimedWrite(clock, value) = action { Some((clock, value)) } else { None };
        let op = match action {
            Action::TimedWrite(clock, value) => {
                Op::Write { replaces, value: register::timed(clock, &[value]) }
            }
            Action::Write(value) => Op::Write { replaces, value: vec![value].into() },
            Action::Remove => Op::Remove { replaces },
            Action::Add(amount) => Op::Add(amount),
            Action::Spend(first, count) => Op::Spend((first..first + count).into(), Vec::new()),
            Action::HandBack(first, count) => Op::HandBack((first..first + count).into()),
            Action::Sync(other) => {
                known[writer] = &known[writer] | &known[other];
                continue;
            }
        };
        let dot = Dot { writer: WriterId([writer as u8; 10]), sequence: events.len() as u64 + 1 };
        events.push(Event { dot, op, timed, past: known[writer].clone() });
        known[writer].insert(events.len() - 1);
    }
    events
}

/// Some order in which every event follows its past.
fn causal_order<'a>(events: &'a [Event], choices: &[usize]) -> Vec<&'a Event> {
    let mut done = BTreeSet::new();
    let mut order = Vec::new();
    for choice in choices.iter().take(events.len()) {
        let is_ready = |index: &usize| !done.contains(index) && events[*index].past.is_subset(&done);
        let ready: Vec<_> = (0..events.len()).filter(is_ready).collect();
        let index = ready[choice % ready.len()];
        done.insert(index);
        order.push(&events[index]);
    }
    order
}

proptest! {
    #[test]
    fn every_causal_order_gives_the_same_row(
        actions in actions(),
        choices in prop::collection::vec(any::<usize>(), 40),
    ) {
        let events = history(actions);
        prop_assert_eq!(merge_all(causal_order(&events, &choices)), merge_all(&events));
    }

    #[test]
    fn a_write_survives_unless_a_write_or_removal_saw_it(actions in actions()) {
        let events = history(actions);
        let replaced = |index: usize| events.iter().any(|later| {
            later.past.contains(&index) && matches!(later.op, Op::Write { .. } | Op::Remove { .. })
        });
        let survivors: BTreeSet<(&Bytes, Dot)> = events.iter().enumerate()
            .filter_map(|(index, event)| match &event.op {
                Op::Write { value, .. } if !replaced(index) => Some((value, event.dot)),
                _ => None,
            })
            .collect();
        let row = merge_all(&events);
        prop_assert_eq!(row.dots(), survivors.iter().rev().map(|(_, dot)| *dot).collect::<Vec<_>>());
        prop_assert_eq!(row.value(), survivors.last().map(|(value, _)| *value));
    }

    #[test]
    fn the_winner_is_the_latest_timed_write_that_nothing_saw(actions in actions()) {
        let events = history(actions);
        let is_seen = |index: usize| events.iter().any(|later| {
            later.past.contains(&index) && matches!(later.op, Op::Write { .. } | Op::Remove { .. })
        });
        let unseen = events.iter().enumerate().filter(|(index, _)| !is_seen(*index));
        if let Some(((_, value), dot)) = unseen.filter_map(|(_, event)| Some((event.timed?, event.dot))).max() {
            let winner = &merge_all(&events).versions[0];
            prop_assert_eq!((winner.dot, register::value_of(&winner.value)), (dot, &[value][..]));
        }
    }

    #[test]
    fn any_value_is_read_as_it_was_written_and_untimed_ones_keep_their_order(
        [one, other] in prop::array::uniform2(prop::collection::vec(prop::sample::select(&[0, 1, 0xff][..]), 0..12)),
        clock in any::<u64>(),
    ) {
        let [stored, stored_other] = [&one, &other].map(|value| register::untimed(value.clone().into()));
        prop_assert_eq!(stored.cmp(&stored_other), one.cmp(&other));
        for stored in [stored, register::timed(clock, &one)] {
            prop_assert_eq!(register::value_of(&stored), &one[..]);
        }
    }

    #[test]
    fn a_counter_is_the_sum_of_its_additions(actions in actions()) {
        let events = history(actions);
        let sum: i128 = events.iter().map(|event| if let Op::Add(n) = event.op { n.into() } else { 0i128 }).sum();
        prop_assert_eq!(merge_all(&events).count, sum as i64);
    }

    #[test]
    fn exactly_the_units_used_more_than_once_raise_the_alarm(actions in actions()) {
        let events = history(actions);
        let uses = |unit: u64| events.iter()
            .filter(|event| matches!(&event.op, Op::Spend(units, _) | Op::HandBack(units) if units.contains(unit)))
            .count();
        let usage = merge_all(&events).usage.unwrap_or_default();
        prop_assert_eq!(usage.used(), (0..30).filter(|&unit| uses(unit) > 0).collect::<Units>());
        prop_assert_eq!(usage.twice, (0..30).filter(|&unit| uses(unit) > 1).collect::<Units>());
    }

    #[test]
    fn a_row_survives_encoding(actions in actions()) {
        let row = merge_all(&history(actions));
        prop_assert_eq!(codec::decode(&codec::encode(&row)), Ok(row));
    }
}
