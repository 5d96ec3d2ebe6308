//! Reading what an earlier run has left in its [journal](super::journal), and ending that run's last sync.

use std::io;
use std::path::Path;

use seamline_core::Bytes;
use seamline_platform::fs::File;

use super::journal::{self, FILE_NAMES, NOTE_NAME, Place};
use super::records::{self, RECORDS_MAX, Records};
use super::sector::{self, BLANK, SECTOR_BYTES};
use super::store::LOG_NAME;
use super::{format_33, read_if_there};

/// The records that can be read, from the number `first` on.
#[derive(Debug, Default)]
pub(super) struct Found {
    pub first: u64,
    pub records: Records,
    /// Why some that were saved may be missing.
    pub damage: Option<String>,
    /// Where the witness's frame belongs, if the rings lack some of it.
    pub unfinished: Option<Place>,
    /// In format 33, the first record that the witness may not have covered.
    pub unwitnessed: Option<u64>,
}

/// The last turn of a ring.
struct Turn {
    /// None if the ring's first sector is damaged or missing.
    tag: Option<u64>,
    /// The first sector after the turn. None if that is not intact, so that the turn may have gone on.
    end: Option<usize>,
    /// The bodies of the turn's sectors, or with no end, of all the ring's.
    bodies: Bytes,
}

impl Turn {
    fn of(ring: &[u8]) -> Self {
        let tag = sector::tags(ring).next().flatten();
        let other = sector::tags(ring).enumerate().find(|(_, other)| other.is_none() || *other != tag);
        let end = other.and_then(|(end, other)| other.and(Some(end)));
        Self {
            tag,
            end,
            bodies: sector::bodies(&ring[..end.map_or(ring.len(), |end| end * SECTOR_BYTES)]).into(),
        }
    }
}

impl Found {
    /// Reads a directory's journal from number `next` on, and then the `frame` that its witness has.
    pub fn read(directory: &Path, next: u64, frame: &Bytes) -> io::Result<Self> {
        let files = read_files(directory)?;
        if format_33::is_journal(directory, &files)? {
            return format_33::read_journal(directory, &files, next);
        }
        let turns = files.each_ref().map(|file| Turn::of(file));
        let records = turns.iter().flat_map(|turn| records::find(&turn.bodies, next)).collect();
        // Where each turn of this history begins, counted from `next`.
        let starts = turns.each_ref().map(|turn| {
            let start = turn.tag?.wrapping_sub(next).cast_signed();
            (start.unsigned_abs() < RECORDS_MAX).then_some(start)
        });
        let has_note = journal::has_bytes(&directory.join(NOTE_NAME));
        let is_damaged = |ring: usize| match (turns[ring].tag, starts[ring]) {
            _ if turns[ring].end.is_some() => false,
            // Both rings are made before the note, and before either has a turn.
            (None, _) => has_note || starts[1 - ring].is_some() || !files[ring].is_empty(),
            (Some(_), None) => false,
            // The database has all of a turn if it has come as far as the next one.
            (Some(_), Some(start)) => !starts[1 - ring].is_some_and(|other| start < other && other <= 0),
        };
        // A gap between two turns that both end well is no damage. A copy has one if it took the older ring first.
        let damage = if journal::read_note(directory)? == Some(next) {
            None
        } else if let Some(ring) = (0..2).find(|ring| is_damaged(*ring)) {
            Some(format!("{} cannot be read to its end", FILE_NAMES[ring]))
        } else {
            let first = starts.into_iter().flatten().min().filter(|start| *start > 0);
            first.map(|lost| format!("its database has lost {lost} saved writes"))
        };
        let mut found = Self { first: next, records, damage, ..Self::default() };

        let in_rings = found.unbroken().count();
        found.records.extend(records::find(frame, next));
        if found.unbroken().count() > in_rings {
            let ring = usize::from(starts[1] > starts[0]);
            let end =
                starts[ring].and(turns[ring].end).map(|sector| Place { ring, sector, turn: turns[ring].tag });
            found.unfinished = end.or(Some(Place { turn: Some(next), ..Place::default() }));
        }
        Ok(found)
    }

    /// The records up to the first that is missing.
    pub fn unbroken(&self) -> impl Iterator<Item = &Bytes> {
        (0..).map_while(|distance| self.records.get(&distance))
    }
}

/// Makes the witness's frame durable in the journal itself. That takes no room, since the last run had reserved it.
pub(super) fn finish_last_sync(directory: &Path, place: Place, frame: &Bytes) -> io::Result<()> {
    if let Place { ring, sector, turn: Some(turn) } = place {
        let ring = &journal::open_rings(directory)?[ring];
        ring.write(sector, turn, frame)?;
        ring.sync()?;
    }
    Ok(())
}

/// Has the files of the journal and the database's log read as a power cut would leave them.
pub(super) fn settle(directory: &Path) -> io::Result<()> {
    let paths = FILE_NAMES.into_iter().chain([NOTE_NAME, LOG_NAME]).map(|name| directory.join(name));
    paths.filter(|path| journal::has_bytes(path)).try_for_each(|path| sector::settle(&File::open(path)?))
}

fn read_files(directory: &Path) -> io::Result<[Bytes; 2]> {
    let [first, second] = FILE_NAMES.map(|name| read_if_there(&directory.join(name)));
    Ok([first?, second?])
}

/// The unbroken run of records that ends just before a number, oldest first. Laid over what all the records before that
/// number come to, it changes nothing.
pub(super) fn run_before(directory: &Path, end: u64) -> io::Result<Vec<Bytes>> {
    let mut records = Found::read(directory, end.wrapping_sub(RECORDS_MAX), &Bytes::new())?.records;
    let mut run = Vec::from_iter((0..RECORDS_MAX).rev().map_while(|distance| records.remove(&distance)));
    run.reverse();
    Ok(run)
}

/// Some number of the journal's last history, for when the database cannot say.
pub(super) fn number_in_last_history(directory: &Path) -> io::Result<Option<u64>> {
    // Each history begins in the first ring.
    let files = read_files(directory)?;
    let tag = files.iter().flat_map(|file| sector::tags(file)).flatten().find(|tag| *tag != BLANK);
    Ok(tag.or(format_33::last_saved(directory)?))
}
