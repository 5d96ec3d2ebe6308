//! Seat maps, decoded and indexed.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use seamline_core::rights::{Item, Parties, SeatMap, SeatPrint};
use seamline_core::{Units, spelling};

/// The cache is emptied when it holds this many seats.
const CACHED_SEATS_MAX: usize = 500_000;

/// Which unit is which seat.
#[derive(Debug)]
pub struct Seating {
    labels: Vec<String>,
    /// For each row, the unit after its last.
    row_ends: Vec<u64>,
    /// Built when a seat is first asked for by name.
    by_label: OnceLock<BTreeMap<String, u64>>,
    /// Built when a late sale first names one.
    by_print: OnceLock<BTreeMap<SeatPrint, u64>>,
}

/// A cache of seat maps. A map only ever grows, so its length is its version.
#[derive(Debug, Default)]
pub struct Seatings {
    by_item: BTreeMap<String, Arc<Seating>>,
    seats: usize,
}

impl Seatings {
    /// The seating of an item, if it has seats and `read` finds the map that goes with this version of it.
    pub fn get(
        &mut self,
        name: &str,
        item: &Item,
        read: impl FnOnce(&str) -> Option<SeatMap>,
    ) -> Option<Arc<Seating>> {
        if !item.seated {
            return None;
        }
        let is_current = |seating: &&Arc<Seating>| seating.labels.len() as u64 == item.next_unit;
        if self.by_item.get(name).filter(is_current).is_none() {
            let seating = Seating::new(read(&SeatMap::key(name))?);
            if self.seats >= CACHED_SEATS_MAX {
                *self = Self::default();
            }
            self.seats += seating.labels.len();
            self.by_item.insert(name.to_owned(), Arc::new(seating));
        }
        self.by_item.get(name).filter(is_current).cloned()
    }
}

impl Seating {
    pub fn new(map: SeatMap) -> Self {
        let (mut labels, mut row_ends) = (Vec::new(), Vec::new());
        for row in map.0 {
            labels.extend(row);
            row_ends.push(labels.len() as u64);
        }
        Self { labels, row_ends, by_label: OnceLock::new(), by_print: OnceLock::new() }
    }

    /// How many seats there are.
    pub fn size(&self) -> u64 {
        self.labels.len() as u64
    }

    /// The map that it was made from.
    pub fn to_map(&self) -> SeatMap {
        let starts = [0].into_iter().chain(self.row_ends.iter().copied());
        let row = |(start, &end): (u64, &u64)| self.labels[start as usize..end as usize].to_vec();
        SeatMap(starts.zip(&self.row_ends).map(row).collect())
    }

    /// The units with these labels, if they all exist.
    pub fn units(&self, labels: &[String]) -> Option<Units> {
        labels.iter().map(|label| self.unit(label)).collect()
    }

    pub(super) fn unit(&self, label: &str) -> Option<u64> {
        let by_label = self.by_label.get_or_init(|| {
            // The exact spellings come last, and so win: an old map may have two spellings of one label.
            let composed = self.labels.iter().map(|label| spelling::composed(label)).zip(0..);
            let respelled = composed.filter(|(label, _)| matches!(label, Cow::Owned(_)));
            let exact = self.labels.iter().cloned().zip(0..);
            respelled.map(|(label, unit)| (label.into_owned(), unit)).chain(exact).collect()
        });
        by_label.get(label).or_else(|| by_label.get(&*spelling::composed(label))).copied()
    }

    /// The unit whose label has this print.
    pub(super) fn place(&self, print: SeatPrint) -> Option<u64> {
        let index = || self.labels.iter().map(|label| SeatPrint::of(label)).zip(0..).collect();
        self.by_print.get_or_init(index).get(&print).copied()
    }

    /// The label and the row of each unit. It stops short at seats that only an overruled epoch added.
    pub(super) fn seats(&self, units: impl Iterator<Item = u64>) -> Vec<(String, u32)> {
        units
            .map_while(|unit| Some((self.labels.get(unit as usize)?.clone(), self.row(unit) as u32)))
            .collect()
    }

    /// The first `count` of `among` that are side by side in one row.
    pub(super) fn together(&self, count: u64, among: &Units) -> Option<Units> {
        let in_one_row = |run: Range<u64>| {
            let mut start = run.start;
            while run.end.saturating_sub(start) >= count {
                let row_end = *self.row_ends.get(self.row(start))?;
                if row_end - start >= count {
                    return Some((start..start + count).into());
                }
                start = row_end;
            }
            None
        };
        among.ranges().find_map(in_one_row)
    }

    /// Seats for some parties, of their till's `own` and of `others`. Those that fit on its own stay there, if that
    /// leaves room for the rest: they may have been held for them.
    pub(super) fn parties(&self, sizes: &[u64], own: &Units, others: &Units) -> Option<Units> {
        let all = own | others;
        let place =
            |sizes: &[u64], among: &Units| Parties::place(sizes, &self.runs(among)).map(Units::from_iter);
        let (mut rest, mut own_left, mut seated) = (sizes.to_vec(), self.runs(own), Vec::new());
        rest.sort_unstable_by_key(|&size| Reverse(size));
        rest.retain(|&size| {
            let Some(run) = own_left.iter_mut().find(|run| run.end - run.start >= size) else { return true };
            seated.push(run.start..run.start + size);
            run.start += size;
            false
        });
        let seated = Units::from_iter(seated);
        match place(&rest, &(&all - &seated)) {
            None if !seated.is_empty() => place(sizes, &all),
            placed => Some(&seated | &placed?),
        }
    }

    /// The runs of these units, cut at the ends of rows.
    fn runs(&self, units: &Units) -> Vec<Range<u64>> {
        let mut runs = Vec::new();
        for Range { mut start, end } in units.ranges() {
            while let Some(&row_end) = self.row_ends.get(self.row(start)).filter(|_| start < end) {
                runs.push(start..end.min(row_end));
                start = row_end;
            }
        }
        runs
    }

    fn row(&self, unit: u64) -> usize {
        self.row_ends.partition_point(|&end| end <= unit)
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::time::Instant;

    use seamline_core::limits::SEATS_MAX;
    use seamline_core::rights::Want;

    use super::*;
    use crate::Availability;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "it compares two running times")]
    fn the_rows_of_a_tills_own_seats_are_not_looked_up_again_for_each_party() {
        let own = Vec::from_iter((0..SEATS_MAX).map(|seat| seat.to_string()));
        let seating = Seating::new(SeatMap(own.chunks(1).map(<[String]>::to_vec).collect()));
        let least_time = |count| {
            let want = Want::Parties(Box::new(Parties { sizes: vec![2; count], own: own.clone() }));
            let time = |_| {
                let began = Instant::now();
                black_box(Availability::default().judge(&want, Some(&seating)));
                began.elapsed()
            };
            (0..20).map(time).min().unwrap()
        };
        let [one, most] = [1, Parties::SIZES_MAX].map(least_time);
        assert!(most < 20 * one, "{most:?} for the most parties, and {one:?} for one");
    }
}
