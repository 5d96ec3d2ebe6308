//! Reads the journal of format 33, which an open files and then replaces with rings.
//!
//! Its two files have bare [records](super::records), in which a tear and damage look alike. So it also notes how far it
//! is saved: at the start of each record's contents, and twice in the note, which every sync rewrote. A record that is
//! missing below either number is damage. So is a journal whose note cannot be read.
//!
//! A sale reached those files before the witness knew of it. So the witness named the device's latest history, and any other
//! journal is a copy's, whose unsaved sales the original may have lost and sold again.

use std::io;
use std::path::Path;

use seamline_core::Bytes;
use seamline_platform::fs::FileExt;

use super::journal::{NOTE_NAME, read_note};
use super::records::{self, distance};
use super::recovery::Found;
use super::{open_private, read_if_there, sector};

const NOTE_OFFSETS: [usize; 2] = [0, 4096];

/// Whether a journal's `files` are of this format. They may also be damaged beyond telling, which either reader reports.
pub(super) fn is_journal(directory: &Path, files: &[Bytes; 2]) -> io::Result<bool> {
    let has_sectors = sector::tags(&files[0]).any(|tag| tag.is_some()) || read_note(directory)?.is_some();
    Ok(!has_sectors && (!files[0].is_empty() || last_saved(directory)?.is_some()))
}

/// Reads those files from number `next` on.
pub(super) fn read_journal(directory: &Path, files: &[Bytes; 2], next: u64) -> io::Result<Found> {
    let (note, mut found) = (last_saved(directory)?, Found { first: next, ..Found::default() });
    let mut saved = note.and_then(|note| distance(next, note)).unwrap_or(0);
    for (number, contents) in files.iter().flat_map(|file| records::find(file, next)) {
        if let Some((then_saved, batch)) = contents.split_first_chunk() {
            found.records.insert(number, contents.slice_ref(batch));
            saved = saved.max(distance(next, u64::from_le_bytes(*then_saved)).unwrap_or(0));
        }
    }
    found.damage = match saved - found.records.range(..saved).count() as u64 {
        0 if note.is_some() => None,
        0 => Some("its note of what is saved cannot be read".into()),
        lost => Some(format!("its journal has lost {lost} of {saved} saved writes")),
    };
    found.unwitnessed = Some(saved);
    Ok(found)
}

/// Leaves out the sales that a copy must not have. The witness names the `latest` history, and `number` is of the journal's.
pub(super) fn drop_unwitnessed(found: &mut Found, number: u64, latest: Option<u64>) {
    if let Some(first) = found.unwitnessed
        && latest.is_none_or(|latest| distance(latest, number).is_none())
    {
        found.records.split_off(&first);
    }
}

/// The same for a salvage, which leaves nothing out unless the note can tell.
pub(super) fn drop_noted_as_unwitnessed(
    directory: &Path,
    found: &mut Found,
    next: u64,
    latest: Option<u64>,
) -> io::Result<()> {
    // A note of a later history would mean that an open has taken these records in, saved or not.
    let is_theirs = |saved: &u64| distance(next, *saved).or(distance(*saved, next)).is_some();
    if let Some(saved) = last_saved(directory)?.filter(is_theirs) {
        drop_unwitnessed(found, saved, latest);
    }
    Ok(())
}

/// Notes all the records as saved, which takes no room. An open on a full disk shows them without filing them. The witness
/// must cover them.
pub(super) fn note_as_saved(directory: &Path, found: &Found) -> io::Result<()> {
    let count = found.unbroken().count() as u64;
    if found.unwitnessed.is_none_or(|first| first >= count) {
        return Ok(());
    }
    let (file, mut note) = (open_private(&directory.join(NOTE_NAME))?, Vec::new());
    records::encode_onto(&mut note, found.first.wrapping_add(count), &[]);
    NOTE_OFFSETS.into_iter().try_for_each(|offset| file.write_all_at(&note, offset as u64))?;
    file.sync_data()
}

/// The number after the last record that is known to have been saved. Nobody was told of more than either copy says.
pub(super) fn last_saved(directory: &Path) -> io::Result<Option<u64>> {
    let bytes = read_if_there(&directory.join(NOTE_NAME))?;
    let note_at = |offset| records::checked(bytes.get(offset..)?)?.try_into().ok();
    Ok(NOTE_OFFSETS.into_iter().find_map(note_at).map(u64::from_le_bytes))
}
