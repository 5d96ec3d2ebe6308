//! Where an exit belongs among a ticket's scans, if its gate had not heard of the entry.
//!
//! Scans are sorted by a clock that is never behind what their gate had seen. That orders two scans rightly if one gate
//! had seen the other's. If neither had, a slow clock can put an exit before the entry that it ends, and its holder would
//! then be inside for good. But nobody leaves who is not inside. So an exit that ends no stay where the clocks put it
//! moves to just after the next admission, unless that admission's gate had seen it.
//!
//! An exit still ends only one stay, so nobody gets in more often than once, and once more for each exit. A code that one
//! gate reads again within a minute is the same exit. So is one that another gate reads on the same way out.

use std::collections::{BTreeMap, VecDeque};

use seamline_core::Units;

use super::{ScanRow, Verdict};
use crate::Name;

/// Only so many of a ticket's latest exits can move, which bounds the work for each admission.
const RECENT_EXITS_MAX: usize = 64;
/// Nobody leaves, comes back by another gate and leaves again in less.
const SECOND_READING_MS_MAX: u64 = 60_000;
/// The walk from an inner gate to an outer one, with the difference between their clocks.
const WAY_OUT_MS_MAX: u64 = 30 * 60_000;

/// What an admission's gate had seen of a ticket's exits: by each device's tag, the [`ScanRow::clock_ms`] of its last.
/// It follows the [`ScanRow`] in the admission's row. An older gate writes none, and may have seen any.
pub(crate) type ExitsSeen = BTreeMap<String, u64>;

/// An exit, some of whose places have not been admitted since.
struct Exit<'a> {
    index: usize,
    tag: &'a str,
    row: &'a ScanRow,
    outside: Units,
    /// Whether its clock is its gate's own, and was not moved on to follow a scan that the gate had seen.
    is_timed: bool,
    /// Its gate's own clock, if that is known.
    own_clock_ms: Option<u64>,
    /// Its places that had come in before it.
    entered: Units,
    /// Whether it is a second reading of an earlier one. It then neither moves nor ends a stay.
    is_repeat: bool,
}

impl Exit<'_> {
    fn is_read_again_by(&self, later: &Self) -> bool {
        let is_soon = if self.tag == later.tag {
            self.is_timed && later.row.clock_ms - self.row.clock_ms <= SECOND_READING_MS_MAX
        } else {
            self.own_clock_ms
                .zip(later.own_clock_ms)
                .is_some_and(|(one, other)| one.abs_diff(other) <= WAY_OUT_MS_MAX)
        };
        is_soon && later.row.places.is_subset(&self.outside)
    }
}

/// The exits among some scans.
pub(super) fn exits_in(scans: &[(Name, ScanRow)]) -> ExitsSeen {
    let exits = scans.iter().filter(|(_, row)| row.verdict == Verdict::Left);
    exits.map(|(id, row)| (id.device_tag().to_owned(), row.clock_ms)).collect()
}

/// Puts scans that are sorted by their clocks in the order in which they are replayed.
pub(super) fn after_their_entries(
    scans: Vec<(Name, ScanRow)>,
    seen_by: impl Fn(&Name) -> Option<ExitsSeen>,
    own_clock_of: impl Fn(&Name) -> Option<u64>,
) -> Vec<(Name, ScanRow)> {
    // For each scan, the index of the one that it is replayed at or just after.
    let mut anchors = Vec::from_iter(0..scans.len());
    let (mut exits, mut admitted) = (VecDeque::new(), rangemap::RangeSet::new());
    for (index, (id, row)) in scans.iter().enumerate() {
        let entered = || {
            let runs = row.places.ranges().flat_map(|run| admitted.overlapping(run).cloned());
            &runs.collect::<Units>() & &row.places
        };
        if row.verdict == Verdict::Left {
            let is_timed = scans[..index].last().is_none_or(|(_, last)| row.clock_ms - last.clock_ms > 1);
            let own_clock_ms = own_clock_of(id).or(is_timed.then_some(row.clock_ms));
            let (tag, outside) = (id.device_tag(), row.places.clone());
            let mut exit = Exit {
                index,
                tag,
                row,
                outside,
                is_timed,
                own_clock_ms,
                entered: entered(),
                is_repeat: false,
            };
            exit.is_repeat = exits.iter().any(|earlier: &Exit<'_>| earlier.is_read_again_by(&exit));
            exits.push_front(exit);
            exits.truncate(RECENT_EXITS_MAX);
        } else if row.verdict == Verdict::Admitted {
            let seen = if exits.is_empty() { None } else { seen_by(id) };
            for exit in pass_admission(&mut exits, &row.places, entered(), seen.as_ref()) {
                anchors[exit] = index;
            }
            admitted.extend(row.places.ranges());
        }
    }
    let mut scans = Vec::from_iter(scans.into_iter().enumerate());
    scans.sort_by_key(|(index, _)| (anchors[*index], anchors[*index] != *index));
    scans.into_iter().map(|(_, scan)| scan).collect()
}

/// Returns the indexes of the exits that belong after an admission. Its `returning` places have been in before, so
/// one exit of each stays before it.
fn pass_admission(
    exits: &mut VecDeque<Exit<'_>>,
    places: &Units,
    mut returning: Units,
    seen: Option<&ExitsSeen>,
) -> Vec<usize> {
    let must_stay = |exit: &Exit<'_>| {
        let is_seen =
            |seen: &ExitsSeen| seen.get(exit.tag).is_some_and(|&last_ms| exit.row.clock_ms <= last_ms);
        // A party's exit also names those who had yet to come.
        let is_of_party = !exit.entered.is_subset(places) && (&exit.entered & places).is_empty();
        seen.is_none_or(is_seen) || exit.outside != exit.row.places || exit.is_repeat || is_of_party
    };
    let theirs = exits.iter_mut().rev().filter(|exit| !(&exit.outside & places).is_empty());
    let (staying, movable): (Vec<_>, Vec<_>) = theirs.partition(|exit| must_stay(exit));
    let (fixed, mut moved) = (staying.len(), Vec::new());
    for (rank, exit) in staying.into_iter().chain(movable).enumerate() {
        if rank < fixed || !(&exit.outside & &returning).is_empty() {
            if !exit.is_repeat {
                returning = &returning - &exit.outside;
            }
            exit.outside = &exit.outside - places;
        } else {
            moved.push(exit.index);
        }
    }
    exits.retain(|exit| !exit.outside.is_empty());
    moved
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a scan of place 1 by a device of its own, in the order of their clocks. A small letter is an exit. A
    /// capital is an admission, followed by the exits that its gate had seen, or by `?` if it does not say.
    fn replayed(story: &str) -> String {
        let name = |letter: char| {
            Name::try_from(format!("{letter}~aaaaaa0{}", String::from(letter).repeat(6))).unwrap()
        };
        let words = BTreeMap::from_iter(
            story.split(' ').map(|word| (name(word.chars().next().unwrap()), &word[1..])),
        );
        let scans = story.split(' ').zip(1..).map(|(word, clock_ms)| {
            let letter = word.chars().next().unwrap();
            let verdict = if letter.is_uppercase() { Verdict::Admitted } else { Verdict::Left };
            (name(letter), ScanRow { clock_ms, places: (1..2).into(), verdict, trust: None, after: None })
        });
        let seen = |exit| (name(exit).device_tag().to_owned(), u64::MAX);
        let seen_by = |id: &Name| (words[id] != "?").then(|| words[id].chars().map(seen).collect());
        after_their_entries(scans.collect(), seen_by, |_| None)
            .iter()
            .map(|(id, _)| &id.as_str()[..1])
            .collect()
    }

    #[test]
    fn an_exit_follows_the_entry_that_it_ends() {
        assert_eq!(replayed("x A"), "Ax");
        assert_eq!(replayed("x A Bx"), "AxB");
        assert_eq!(replayed("x y A B"), "AxBy");
        assert_eq!(replayed("A y x Bx"), "AxBy");
    }

    #[test]
    fn an_exit_stays_before_an_admission_that_needs_it_or_may_have_seen_it() {
        assert_eq!(replayed("A x B"), "AxB");
        assert_eq!(replayed("x Ax"), "xA");
        assert_eq!(replayed("x A?"), "xA");
        assert_eq!(replayed("A x y Bxy"), "AxyB");
    }

    /// One gate's exits have these clocks, after an admission at 1000. Then comes one by a gate that has heard of nothing.
    fn is_inside_after_exits_at(clocks_ms: &[u64]) -> bool {
        let scan = |id: &str, tag: &str, verdict, clock_ms| {
            let row = ScanRow { clock_ms, places: (1..2).into(), verdict, trust: None, after: None };
            (Name::try_from(format!("{id}~aaaaaa0{tag}")).unwrap(), row)
        };
        let mut scans = vec![scan("in", "bbbbbb", Verdict::Admitted, 1000)];
        scans.extend(clocks_ms.iter().map(|ms| scan(&ms.to_string(), "cccccc", Verdict::Left, *ms)));
        scans.push(scan("back", "dddddd", Verdict::Admitted, 9_000_000));
        let replayed = after_their_entries(scans, |_| Some(ExitsSeen::new()), |_| None);
        replayed.last().unwrap().1.verdict == Verdict::Admitted
    }

    #[test]
    fn an_exit_that_is_scanned_twice_ends_only_one_stay() {
        assert!(is_inside_after_exits_at(&[5000, 5001]));
        assert!(is_inside_after_exits_at(&[5000, 5300, 9000]));
        assert!(!is_inside_after_exits_at(&[5000, 3_600_000]), "an hour later it is another visit's");
        assert!(
            !is_inside_after_exits_at(&[1001, 1002]),
            "a slow gate's clock says nothing of the time between"
        );
    }

    /// These are also the scans of a friend who came in on the same ticket before its holder left.
    #[test]
    fn a_return_that_a_slow_offline_entrance_dates_before_the_exit_stays_a_second_entry() {
        assert_eq!(replayed("A B x"), "ABx");
        assert_eq!(replayed("B A x"), "BAx");
    }

    #[test]
    fn an_exit_hides_no_second_entry() {
        assert_eq!(replayed("x A B C"), "AxBC");
        assert_eq!(replayed("A B x"), "ABx");
    }
}
