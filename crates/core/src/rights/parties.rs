//! Seating several parties at once, each side by side. A till does it on the seats that it has, and a seam on all that it could.
//!
//! This is bin packing, with runs of seats for bins. Taking the largest party first and the first run that fits is enough for
//! any two parties, and for any number of one size. Otherwise every way is tried. A basket with too many ways is refused
//! before it is claimed, so the search is always exact.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::limits::SEATS_MAX;

/// The most subsets of the parties that are searched. Parties of one size count as alike, so any twelve are, and often many more.
const SUBSETS_MAX: usize = 4096;

/// All the parties that one basket has for one item.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parties {
    /// How many seats each needs.
    pub sizes: Vec<u64>,
    /// Seats that their till has already. Only the till knows that they are unsold, and a lie gains it only free seats.
    pub own: Vec<String>,
}

impl Parties {
    /// The most parties in one claim: a basket has no more lines.
    pub const SIZES_MAX: usize = 256;
    /// The most seats that a claim names as its till's own: a whole map.
    pub const OWN_MAX: usize = SEATS_MAX;

    /// Whether there are few enough ways to seat parties of these sizes for all to be tried.
    pub fn can_be_searched(sizes: &[u64]) -> bool {
        sizes.len() <= Self::SIZES_MAX && subsets(&by_size(sizes)).is_some()
    }

    /// Where each party goes, if they all fit into these runs. That is exact if they [can be searched](Self::can_be_searched).
    pub fn place(sizes: &[u64], runs: &[Range<u64>]) -> Option<Vec<Range<u64>>> {
        let alike = by_size(sizes);
        first_fit(sizes, &alike, runs.to_vec()).or_else(|| search(sizes, &alike, runs.to_vec()))
    }

    /// How many steps a search for places may take.
    pub fn search_steps(&self) -> usize {
        let alike = by_size(&self.sizes[..self.sizes.len().min(Self::SIZES_MAX)]);
        subsets(&alike).map_or(0, |subsets| subsets * alike.len())
    }
}

/// The parties' indexes, grouped by size from the largest down.
fn by_size(sizes: &[u64]) -> Vec<Vec<usize>> {
    let mut order = Vec::from_iter(0..sizes.len());
    order.sort_by_key(|&party| Reverse(sizes[party]));
    order.chunk_by(|&left, &right| sizes[left] == sizes[right]).map(<[usize]>::to_vec).collect()
}

/// How many subsets the parties have, unless that is too many.
fn subsets(alike: &[Vec<usize>]) -> Option<usize> {
    alike.iter().try_fold(1, |count, group| Some(count * (group.len() + 1)).filter(|&it| it <= SUBSETS_MAX))
}

fn first_fit(sizes: &[u64], alike: &[Vec<usize>], mut runs: Vec<Range<u64>>) -> Option<Vec<Range<u64>>> {
    let mut places = vec![0..0; sizes.len()];
    for &party in alike.iter().flatten() {
        let run = runs.iter_mut().find(|run| run.end - run.start >= sizes[party])?;
        places[party] = run.start..run.start + sizes[party];
        run.start += sizes[party];
    }
    Some(places)
}

/// Fills the runs one after another, longest first, and finds for each subset the order that gets least far along them.
/// A subset's number has a digit for each size, which says how many such parties it has.
fn search(sizes: &[u64], alike: &[Vec<usize>], mut runs: Vec<Range<u64>>) -> Option<Vec<Range<u64>>> {
    /// Where a subset's last party ends, which party that is, and the subset before it.
    #[derive(Clone, Copy, Default)]
    struct Way {
        run: usize,
        filled: u64,
        party: usize,
        before: usize,
    }
    let mut ways = vec![None; subsets(alike)?];
    runs.sort_by_key(|run| Reverse(run.end - run.start));
    let room = |run: usize| runs.get(run).map(|run| run.end - run.start);
    ways[0] = Some(Way::default());
    for before in 0..ways.len() {
        let Some(Way { run, filled, .. }) = ways[before] else { continue };
        let mut digit = 1;
        for group in alike {
            let (party, subset) = (group.get(before / digit % (group.len() + 1)), before + digit);
            digit *= group.len() + 1;
            let Some(&party) = party else { continue };
            let fits =
                |&(run, filled): &(usize, u64)| room(run).is_some_and(|it| it - filled >= sizes[party]);
            let Some((run, filled)) = [(run, filled), (run + 1, 0)].into_iter().find(fits) else { continue };
            let filled = filled + sizes[party];
            if ways[subset].is_none_or(|best: Way| (run, filled) < (best.run, best.filled)) {
                ways[subset] = Some(Way { run, filled, party, before });
            }
        }
    }
    let mut places = vec![0..0; sizes.len()];
    let mut subset = ways.len() - 1;
    while subset > 0 {
        let Way { run, filled, party, before } = ways[subset]?;
        let end = runs[run].start + filled;
        places[party] = end - sizes[party]..end;
        subset = before;
    }
    Some(places)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn runs_of(lengths: &[u64]) -> Vec<Range<u64>> {
        lengths.iter().zip(0..).map(|(length, row)| row * 1000..row * 1000 + length).collect()
    }

    fn can_fit(sizes: &[u64], rooms: &[u64]) -> bool {
        let Some((size, rest)) = sizes.split_first() else { return true };
        (0..rooms.len()).filter(|&at| rooms[at] >= *size).any(|at| {
            let mut rooms = rooms.to_vec();
            rooms[at] -= size;
            can_fit(rest, &rooms)
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn parties_are_placed_just_if_they_can_be(
            sizes in prop::collection::vec(1..6u64, 0..8),
            lengths in prop::collection::vec(1..10u64, 0..5),
        ) {
            let runs = runs_of(&lengths);
            let places = Parties::place(&sizes, &runs);
            prop_assert_eq!(places.is_some(), can_fit(&sizes, &lengths));
            let mut seats = std::collections::BTreeSet::new();
            for (place, &size) in places.into_iter().flatten().zip(&sizes) {
                prop_assert!(runs.iter().any(|run| run.start <= place.start && place.end <= run.end));
                prop_assert_eq!(place.filter(|seat| seats.insert(*seat)).count() as u64, size);
            }
        }
    }

    #[test]
    fn any_twelve_parties_can_be_searched_and_so_can_more_that_are_alike() {
        assert!(Parties::can_be_searched(&Vec::from_iter(1..=12)));
        assert!(!Parties::can_be_searched(&Vec::from_iter(1..=13)));
        assert!(Parties::can_be_searched(&[4; Parties::SIZES_MAX]));
        assert!(Parties::can_be_searched(&[2, 3, 4].repeat(15)));
    }

    #[test]
    fn the_hardest_that_can_be_searched_take_the_very_last_seats() {
        let rows = [[26, 21, 32], [10, 15, 27], [20, 30, 34], [19, 36, 25]];
        let lengths = Vec::from_iter(rows.iter().map(|row| row.iter().sum()));
        assert!(
            Parties::place(&rows.concat(), &runs_of(&lengths)).is_some(),
            "each row has room for its own"
        );
    }
}
