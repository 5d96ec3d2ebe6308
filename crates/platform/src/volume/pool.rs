//! The bytes of a volume's files. A call costs a browser as much as 100 kB do, so small reads and writes are joined.
//!
//! Only overwrites are held back, since those need no quota, and only one run of them, which goes before any other change. So a
//! kill still leaves all the writes up to some point, and a sync still leaves them all.

use std::io;

use super::Handle;

const UNWRITTEN_BYTES_MAX: usize = 256 << 10;
const READ_AHEAD_BYTES: usize = 64 << 10;
/// A read that skips no more than this, such as a frame's header in SQLite's log, continues the last.
const GAP_BYTES_MAX: u64 = 64;

pub(super) struct Pool<H> {
    files: Vec<Pooled<H>>,
    unwritten: Span,
    read_ahead: Span,
}

struct Pooled<H> {
    handle: H,
    bytes: u64,
    read_end: u64,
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
        Self { files: Vec::new(), unwritten: Span::default(), read_ahead: Span::default() }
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
        let continues = (held.place, held.offset + held.bytes.len() as u64) == (place, offset);
        if !(may_wait && continues && held.bytes.len() < UNWRITTEN_BYTES_MAX) {
            self.write_out()?;
            self.unwritten.place = place;
            self.unwritten.offset = offset;
        }
        if may_wait {
            self.unwritten.bytes.extend_from_slice(bytes);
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
        let Span { place, offset, bytes } = &mut self.unwritten;
        if !bytes.is_empty() {
            self.files[*place].handle.write(bytes, *offset)?;
            bytes.clear();
        }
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
