//! The bytes of a volume's files. A call costs a browser as much as 100 kB do, so small reads and writes are joined.
//!
//! Only overwrites are held back, since those need no quota. They are all of one file, and go before any other change or sync.
//! So a kill may lose or tear only the last writes to one file, as a power cut may.

use std::collections::BTreeMap;
use std::io;

use super::Handle;

const UNWRITTEN_BYTES_MAX: usize = 256 << 10;
const READ_AHEAD_BYTES: usize = 64 << 10;
/// A read that skips no more than this, such as a frame's header in SQLite's log, continues the last.
const GAP_BYTES_MAX: u64 = 64;

pub(super) struct Pool<H> {
    files: Vec<Pooled<H>>,
    unwritten: Overwrites,
    read_ahead: Span,
}

struct Pooled<H> {
    handle: H,
    bytes: u64,
    read_end: u64,
}

/// They come in any order: SQLite writes a page of its log, and then the header before that.
#[derive(Default)]
struct Overwrites {
    place: usize,
    /// By offset. No two overlap.
    pieces: BTreeMap<u64, Vec<u8>>,
    bytes: usize,
}

/// Some bytes of one file.
#[derive(Default)]
struct Span {
    place: usize,
    offset: u64,
    bytes: Vec<u8>,
}

impl<H: Handle> Pool<H> {
    pub fn new() -> Self {
        Self { files: Vec::new(), unwritten: Overwrites::default(), read_ahead: Span::default() }
    }

    pub fn push(&mut self, handle: H) -> io::Result<()> {
        self.files.push(Pooled { bytes: handle.bytes()?, handle, read_end: u64::MAX });
        Ok(())
    }

    pub fn bytes(&self, place: usize) -> u64 {
        self.files[place].bytes
    }

    pub fn used_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    pub fn read(&mut self, place: usize, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let wanted = self.bytes(place).saturating_sub(offset).min(buffer.len() as u64) as usize;
        if wanted == 0 {
            return Ok(0);
        }
        if self.unwritten.place == place {
            self.write_out()?;
        }
        let file = &mut self.files[place];
        let continues = offset.checked_sub(file.read_end).is_some_and(|gap| gap <= GAP_BYTES_MAX);
        file.read_end = offset + wanted as u64;
        if continues && wanted < READ_AHEAD_BYTES && self.read_ahead.get(place, offset, wanted).is_none() {
            let mut bytes = vec![0; READ_AHEAD_BYTES];
            // A bad sector further on must not fail this read.
            let count = file.handle.read(&mut bytes, offset).unwrap_or(0);
            bytes.truncate(count);
            self.read_ahead = Span { place, offset, bytes };
        }
        let Some(bytes) = self.read_ahead.get(place, offset, wanted) else {
            return file.handle.read(buffer, offset);
        };
        buffer[..wanted].copy_from_slice(bytes);
        Ok(wanted)
    }

    pub fn write(&mut self, place: usize, bytes: &[u8], offset: u64) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        self.forget_read_ahead(place);
        let end = offset + bytes.len() as u64;
        let may_wait = end <= self.bytes(place) && bytes.len() < UNWRITTEN_BYTES_MAX;
        let held = &self.unwritten;
        let last_before_end = held.pieces.range(..end).next_back();
        let overlaps = last_before_end.is_some_and(|(start, piece)| start + piece.len() as u64 > offset);
        if !may_wait || overlaps || held.place != place || held.bytes >= UNWRITTEN_BYTES_MAX {
            self.write_out()?;
        }
        if may_wait {
            self.unwritten.place = place;
            self.unwritten.pieces.insert(offset, bytes.to_vec());
            self.unwritten.bytes += bytes.len();
            return Ok(());
        }
        let file = &mut self.files[place];
        let outcome = file.handle.write(bytes, offset);
        file.bytes = if outcome.is_ok() { file.bytes.max(end) } else { file.handle.bytes()? };
        outcome
    }

    pub fn set_bytes(&mut self, place: usize, bytes: u64) -> io::Result<()> {
        self.forget_read_ahead(place);
        self.write_out()?;
        let file = &mut self.files[place];
        let outcome = file.handle.set_bytes(bytes);
        file.bytes = if outcome.is_ok() { bytes } else { file.handle.bytes()? };
        outcome
    }

    pub fn flush(&mut self, place: usize) -> io::Result<()> {
        self.write_out()?;
        self.files[place].handle.flush()
    }

    /// After a failure the bytes stay, so nothing later is written or synced without them.
    pub fn write_out(&mut self) -> io::Result<()> {
        let (mut pieces, mut run) = (self.unwritten.pieces.iter().peekable(), Vec::new());
        while let Some((&start, piece)) = pieces.next() {
            run.clone_from(piece);
            while let Some((_, piece)) = pieces.next_if(|(offset, _)| **offset == start + run.len() as u64) {
                run.extend_from_slice(piece);
            }
            self.files[self.unwritten.place].handle.write(&run, start)?;
        }
        self.unwritten = Overwrites::default();
        Ok(())
    }

    fn forget_read_ahead(&mut self, place: usize) {
        if self.read_ahead.place == place {
            self.read_ahead.bytes.clear();
        }
    }
}

impl Span {
    fn get(&self, place: usize, offset: u64, count: usize) -> Option<&[u8]> {
        let start = usize::try_from(offset.checked_sub(self.offset)?).ok().filter(|_| place == self.place)?;
        self.bytes.get(start..)?.get(..count)
    }
}
