//! The rows under one prefix, cut into stretches, each with what it was last condensed to.
//!
//! A stretch knows a cut after which none of its rows has changed. A part is kept only if it was made from such a cut, and is
//! used only for such a cut. So a part is always what a fresh reading would give, provided that every change is
//! [noted](Stretches::note_change) before a cut that has it is read.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use seamline_core::{Bytes, Shape};
use seamline_store::disk::Result;
use seamline_store::{ScopeSnapshot, Stamp, StoredRow};

use super::helpers::map_alongside;

/// A stretch is cut in two when it has twice so many rows, or their bytes. One change has that much read again.
const STRETCH_ROWS: usize = 256;
const ROW_BYTES: usize = 512;
/// How many rows one scan goes through. A scan's start costs as much as a few hundred.
const SCAN_ROWS: usize = 32 * STRETCH_ROWS;
/// What a stretch takes in memory besides its key and its part.
const OVERHEAD_BYTES: usize = 96;

pub(super) struct Stretches {
    pub shape: Shape,
    /// Each by the last key before it. The first is under the empty key.
    by_start: BTreeMap<String, Stretch>,
    pub bytes: usize,
}

struct Stretch {
    quiet_since: Stamp,
    part: Option<Bytes>,
}

/// A cut to read, and how much work that has been, counted in rows of a usual size.
pub(super) struct Reader<'a> {
    pub cut: &'a ScopeSnapshot,
    pub stamp: Stamp,
    pub rows: usize,
    /// Whether there is memory for more parts.
    pub may_keep: bool,
}

/// What a row counts for in a stretch, and in a [`Reader`]'s work.
pub(super) fn weight(row: &StoredRow) -> usize {
    1 + row.bytes() / ROW_BYTES
}

impl Stretches {
    /// Changes must be noted from the cut `latest` on.
    pub fn new(shape: Shape, latest: Stamp) -> Self {
        let all = Stretch { quiet_since: latest, part: None };
        Self { shape, by_start: [(String::new(), all)].into(), bytes: 0 }
    }

    /// Whether reading them all afresh takes only one scan.
    pub fn are_few(&self) -> bool {
        self.by_start.len() * STRETCH_ROWS < SCAN_ROWS / 2
    }

    pub fn note_change(&mut self, key: &str, stamp: Stamp) {
        let mut before = self.by_start.range_mut::<str, _>((Bound::Unbounded, Bound::Excluded(key)));
        if let Some((_, stretch)) = before.next_back() {
            stretch.quiet_since = stretch.quiet_since.max(stamp);
            self.bytes -= stretch.part.take().map_or(0, |part| part.len());
        }
    }

    /// Has a stretch start after a key, which may be where another host's page stopped.
    pub fn start_after(&mut self, key: &str) {
        let mut before = self.by_start.range_mut::<str, _>((Bound::Unbounded, Bound::Included(key)));
        if let Some((_, stretch)) = before.next_back().filter(|(start, _)| *start != key) {
            self.bytes -= stretch.part.take().map_or(0, |part| part.len());
            let quiet_since = stretch.quiet_since;
            self.insert(key.to_owned(), Stretch { quiet_since, part: None });
        }
    }

    /// The last key of the stretch with this start, unless that is the last stretch.
    pub fn end_of(&self, start: &str) -> Option<String> {
        let mut later = self.by_start.range::<str, _>((Bound::Excluded(start), Bound::Unbounded));
        later.next().map(|(key, _)| key.clone())
    }

    /// The part of the stretch with this start, if it has one that is true of a cut.
    pub fn part(&self, start: &str, stamp: Stamp) -> Option<&Bytes> {
        self.by_start.get(start).filter(|stretch| stretch.quiet_since <= stamp)?.part.as_ref()
    }

    /// Reads the stretch with this start, or its beginning if it has grown long, and cuts that up afresh. Returns each new
    /// stretch's part and [end](Self::end_of). There is at least one.
    pub fn read<T: Send>(
        &mut self,
        start: &str,
        reader: &mut Reader<'_>,
        mut take: impl FnMut(&StoredRow) -> Result<Option<T>>,
        condense: impl Fn(&[T]) -> Vec<u8> + Sync,
    ) -> Result<Vec<(Bytes, Option<String>)>> {
        let (quiet_since, mut end) = (self.by_start[start].quiet_since, self.end_of(start));
        let (mut taken, mut rows, rows_before) = (Vec::new(), 0, reader.rows);
        // Where to cut if as many rows follow again. Cutting at once would leave a sliver each time that a stretch grew.
        let mut middle: Option<(Vec<T>, String)> = None;
        let scan = |pass_on: &mut dyn FnMut(_)| {
            reader.cut.scan(&self.shape.prefix, Some(start), |row| {
                if end.as_deref().is_some_and(|end| row.key > end) {
                    return Ok(ControlFlow::Break(()));
                }
                taken.extend(take(&row)?);
                rows += weight(&row);
                reader.rows += weight(&row);
                if rows >= STRETCH_ROWS {
                    rows = 0;
                    if let Some((first_half, key)) =
                        middle.replace((std::mem::take(&mut taken), row.key.to_owned()))
                    {
                        pass_on((first_half, Some(key)));
                    }
                    if reader.rows - rows_before >= SCAN_ROWS {
                        end = Some(row.key.to_owned());
                        return Ok(ControlFlow::Break(()));
                    }
                }
                Ok(ControlFlow::Continue(()))
            })?;
            let rest = middle.into_iter().flat_map(|(first_half, _)| first_half).chain(taken);
            pass_on((rest.collect(), end.clone()));
            Ok(end)
        };
        let (end, parts): (Result<_>, _) =
            map_alongside(scan, |(rows, end): (Vec<T>, _)| (compact(condense(&rows)), end));
        end?.iter().for_each(|end| self.start_after(end));
        let is_lasting = reader.may_keep && quiet_since <= reader.stamp;
        let starts = [start].into_iter().chain(parts.iter().filter_map(|(_, end)| end.as_deref()));
        for (start, (part, _)) in starts.zip(&parts) {
            self.insert(start.to_owned(), Stretch { quiet_since, part: is_lasting.then(|| part.clone()) });
        }
        Ok(parts)
    }

    fn insert(&mut self, start: String, stretch: Stretch) {
        let start_bytes = start.len() + OVERHEAD_BYTES;
        let bytes = |stretch: &Stretch| start_bytes + stretch.part.as_ref().map_or(0, Bytes::len);
        self.bytes += bytes(&stretch);
        self.bytes -= self.by_start.insert(start, stretch).as_ref().map_or(0, bytes);
    }
}

fn compact(part: Vec<u8>) -> Bytes {
    part.into_boxed_slice().into()
}
