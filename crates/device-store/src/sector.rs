//! Files of self-checking sectors, in which a torn write and damage look different.
//!
//! A sector has a tag, a body and a checksum. A *frame* is some bytes, spread over sectors that have one tag. It is written
//! only over sectors that are already intact and durable, and at least one more such sector follows it.
//!
//! A disk writes each sector whole or not at all. So wherever a power cut stops a frame, it leaves an intact sector with
//! an older tag. Damage leaves a sector that fails its checksum, or the end of the file. One sync therefore both saves a
//! frame and makes its loss noticeable.

use std::io;
use std::sync::Mutex;

use seamline_platform::fs::{File, FileExt};

use super::leaves::PAGE_BYTES;
use super::lock;

pub(super) const SECTOR_BYTES: usize = 512;
const TAG_BYTES: usize = size_of::<u64>();
const CHECKED_BYTES: usize = SECTOR_BYTES - size_of::<u32>();
const BODY_BYTES: usize = CHECKED_BYTES - TAG_BYTES;
/// The tag of a sector that no frame has used.
pub(super) const BLANK: u64 = 0;
/// A file grows when it has only so many sectors to spare, so that earlier frames' syncs make the new ones durable.
const SPARE_SECTORS: usize = 32;
/// A sync of a file that has grown costs the disk more, so a file grows by so many at once.
pub(super) const GROWTH_SECTORS: usize = 128;

/// One thread may [reserve](Self::reserve) while another writes and syncs.
#[derive(Debug)]
pub(super) struct SectorFile {
    pub file: File,
    /// The tag of the sectors that it grows by.
    pub blank: u64,
    room: Mutex<Room>,
}

/// How many of a file's first sectors are intact, and how many of those are known to be durable.
#[derive(Debug, Clone, Copy)]
struct Room {
    intact: usize,
    durable: usize,
}

impl SectorFile {
    /// A file whose first sectors are intact and synced, up to `end`.
    pub fn new(file: File, end: usize) -> Self {
        Self { file, blank: BLANK, room: Mutex::new(Room { intact: end, durable: end }) }
    }

    /// A file that has these bytes, synced, and whose frames follow a first sector of another kind.
    pub fn after_head(file: File, bytes: &[u8]) -> Self {
        Self::new(file, 1 + tags(bytes).skip(1).take_while(Option::is_some).count())
    }

    /// Whether a frame that ends before this sector needs no sync but its own.
    fn is_ready(&self, end: usize) -> bool {
        lock(&self.room).durable > end
    }

    /// Takes the room for a frame that ends before this sector. It does not wait for the disk.
    pub fn reserve(&self, end: usize) -> io::Result<()> {
        let mut room = lock(&self.room);
        let had = room.intact;
        let mut grow = |sectors: usize| {
            write_by_pages(&self.file, &blanks(had, sectors, self.blank), offset(had))
                .map(|()| room.intact = sectors)
        };
        if had <= end + SPARE_SECTORS && grow(end + GROWTH_SECTORS).is_err() && had <= end {
            grow(end + 1)?;
        }
        Ok(())
    }

    /// Writes a frame from a sector on, and returns the sector after it. [`Self::sync`] makes the frame durable.
    pub fn write(&self, first: usize, tag: u64, frame: &[u8]) -> io::Result<usize> {
        let end = first + sectors_in(frame.len());
        if !self.is_ready(end) {
            self.reserve(end)?;
            self.sync()?;
        }
        self.file.write_all_at(&encode(first, tag, frame), offset(first)).map(|()| end)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.sync_by(File::sync_data)
    }

    /// Also saves the file's new name, on the file systems that [do so](super::bearer::saves_names).
    pub fn sync_with_name(&self) -> io::Result<()> {
        self.sync_by(File::sync_all)
    }

    fn sync_by(&self, sync: fn(&File) -> io::Result<()>) -> io::Result<()> {
        #[cfg(test)]
        {
            super::power_tests::before_sync(&self.file);
            super::bearer_tests::before_sync(&self.file);
        }
        let intact = lock(&self.room).intact;
        let synced = sync(&self.file);
        let mut room = lock(&self.room);
        match synced {
            Ok(()) => room.durable = intact,
            // The next sync could succeed without having written the new sectors.
            Err(_) => room.intact = room.durable,
        }
        synced
    }

    /// Whether a sector is there, and has this tag.
    pub fn has_tag(&self, sector: usize, tag: u64) -> io::Result<bool> {
        let mut found = [0; TAG_BYTES];
        Ok(self.file.read_at(&mut found, offset(sector))? == TAG_BYTES && found == tag.to_le_bytes())
    }

    /// Empties the file durably. Its frames may begin at the sector `first` again.
    pub fn erase(&self, first: usize) -> io::Result<()> {
        *lock(&self.room) = Room { intact: first, durable: first };
        self.file.set_len(0)?;
        self.file.sync_all()
    }
}

/// Syncs what an earlier run wrote, so that what is read next is on the disk. If a sync of that run failed, Linux still has
/// the bytes in its cache, marked clean, and no later sync writes them. So the cache is dropped too.
pub(super) fn settle(file: &File) -> io::Result<()> {
    #[cfg(test)]
    super::power_tests::before_sync(file);
    file.sync_data()?;
    #[cfg(any(target_os = "linux", target_os = "android"))]
    nix::fcntl::posix_fadvise(file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    Ok(())
}

/// The kernel caches a larger write as one piece. Each frame that later overwrote a sector of it would make all of it dirty.
pub(super) fn write_by_pages(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    // There each call costs more than that would.
    if seamline_platform::IS_BROWSER {
        return file.write_all_at(bytes, offset);
    }
    bytes
        .chunks(PAGE_BYTES)
        .zip((offset..).step_by(PAGE_BYTES))
        .try_for_each(|(page, at)| file.write_all_at(page, at))
}

/// How many sectors a frame of so many bytes takes.
pub(super) fn sectors_in(bytes: usize) -> usize {
    bytes.div_ceil(BODY_BYTES)
}

fn offset(sector: usize) -> u64 {
    sector as u64 * SECTOR_BYTES as u64
}

/// Blank sectors, for the places from `first` up to `end`.
pub(super) fn blanks(first: usize, end: usize, tag: u64) -> Vec<u8> {
    encode(first, tag, &vec![0; (end - first) * BODY_BYTES])
}

/// A frame's sectors, for the places from `first` on. The last is padded with zeros.
pub(super) fn encode(first: usize, tag: u64, frame: &[u8]) -> Vec<u8> {
    let mut bytes = vec![0; sectors_in(frame.len()) * SECTOR_BYTES];
    for ((place, sector), body) in (first..).zip(bytes.chunks_mut(SECTOR_BYTES)).zip(frame.chunks(BODY_BYTES))
    {
        let (checked, rest) = sector.split_at_mut(CHECKED_BYTES);
        checked[..TAG_BYTES].copy_from_slice(&tag.to_le_bytes());
        checked[TAG_BYTES..][..body.len()].copy_from_slice(body);
        rest.copy_from_slice(&checksum(place, checked));
    }
    bytes
}

/// It depends on the sector's place, so that a write which went astray is damage.
fn checksum(place: usize, checked: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(place as u32, checked).to_le_bytes()
}

/// The tag of each sector of a file, or none if that sector is damaged.
pub(super) fn tags(file: &[u8]) -> impl Iterator<Item = Option<u64>> {
    file.as_chunks::<SECTOR_BYTES>().0.iter().enumerate().map(|(place, sector)| {
        let (checked, rest) = sector.split_at(CHECKED_BYTES);
        checked.first_chunk().filter(|_| *rest == checksum(place, checked)).copied().map(u64::from_le_bytes)
    })
}

/// The bodies of some sectors, end to end, whether they are intact or not.
pub(super) fn bodies(sectors: &[u8]) -> Vec<u8> {
    let body = |sector| <[u8]>::get(sector, TAG_BYTES..CHECKED_BYTES.min(<[u8]>::len(sector)));
    Vec::from_iter(sectors.chunks(SECTOR_BYTES).filter_map(body)).concat()
}
