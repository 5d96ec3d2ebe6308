//! The saved names of a volume, in two slots that take turns.
//!
//! A save overwrites the slot that does not have the last durable table. So a crash leaves that table, or the new one.
//! A slot is a checksum and a length, and then a version and the names.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use super::{Handle, Node};

/// A slot takes this room at once, so that a full disk can still rename and remove. That is enough for 200 names.
const SLOT_BYTES_MIN: u64 = 16 << 10;

type Names = BTreeMap<PathBuf, Node>;

pub(super) struct Table<H> {
    slots: Vec<H>,
    /// Its slot is its remainder by two.
    durable_version: u64,
}

impl<H: Handle> Table<H> {
    /// Also returns the latest names, unless none have ever been saved.
    pub fn open(slots: Vec<H>) -> io::Result<(Self, Option<Names>)> {
        let found = [read(&slots[0])?, read(&slots[1])?];
        let Some((durable_version, names)) = found.into_iter().flatten().max_by_key(|(version, _)| *version)
        else {
            slots.iter().try_for_each(|slot| slot.set_bytes(SLOT_BYTES_MIN))?;
            return Ok((Self { slots, durable_version: 0 }, None));
        };
        let table = Self { slots, durable_version };
        // The last run may have been killed between its write and its flush.
        table.slot(durable_version).flush()?;
        Ok((table, Some(names)))
    }

    pub fn save(&mut self, names: &Names) -> io::Result<()> {
        let version = self.durable_version + 1;
        let body = postcard::to_stdvec(&(version, names)).map_err(io::Error::other)?;
        let sealed = postcard::to_stdvec(&(crc32c::crc32c(&body), &body[..])).map_err(io::Error::other)?;
        self.slot(version).write(&sealed, 0)?;
        self.slot(version).flush()?;
        self.durable_version = version;
        Ok(())
    }

    fn slot(&self, version: u64) -> &H {
        &self.slots[(version % 2) as usize]
    }
}

fn read(slot: &impl Handle) -> io::Result<Option<(u64, Names)>> {
    let mut sealed = vec![0; usize::try_from(slot.bytes()?).map_err(io::Error::other)?];
    slot.read(&mut sealed, 0)?;
    let Ok((checksum, body)) = postcard::from_bytes::<(u32, &[u8])>(&sealed) else { return Ok(None) };
    Ok(postcard::from_bytes(body).ok().filter(|_| crc32c::crc32c(body) == checksum))
}
