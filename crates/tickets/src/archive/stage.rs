//! How far each archive of a day has come, as a row that every archiver can see.
//!
//! An archive is announced once its file is whole. It may then remove sales only if, after that announcement has a receipt,
//! the hosts show no other archive than those that had ended before it began. Of two that overlap, at least one sees the other.

use seamline_core::{Scope, Shape};
use seamline_device::{Entry, Error, Transaction};

use super::Archive;
use crate::books::row;
use crate::{Name, Sample};

/// What the keys of a day's archives go on with after the day.
const STANDINGS: &str = "~/archiving/";

/// How far an archive has come. Of two, the later wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Its file is whole.
    Announced,
    /// It has the day to itself, and so many of its lots are out of the books.
    Removed(u64),
    /// It has met a rival, and will remove nothing.
    Withdrawn,
    /// All its lots are out.
    Finished,
}

/// One archive's row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Standing {
    /// The archive's id.
    pub id: Name,
    /// How far it has come.
    pub stage: Stage,
    /// Where its file was, for whoever must finish it.
    pub path: String,
    /// The row's key.
    pub key: String,
}

/// A stage as bytes that sort as stages do, and a path.
type StageRow = (u8, [u8; 8], String);

impl Standing {
    /// The rows of all of a day's archives.
    pub fn shape(site: Scope, day: &Name) -> Shape {
        Shape::new(site, Sample::day(site, day.clone()).orders().prefix + STANDINGS)
    }

    /// Reads a row of the order book, if it is one of those.
    pub fn of(entry: &Entry) -> Option<Self> {
        // A till may create a note under this prefix. That key has a further slash, and so is no name.
        let id = entry.key.splitn(3, '/').nth(2)?.strip_prefix(STANDINGS)?.parse().ok()?;
        let (kind, lots, path): StageRow = row::decode(entry.value()?).ok()?;
        let stages =
            [Stage::Announced, Stage::Removed(u64::from_be_bytes(lots)), Stage::Withdrawn, Stage::Finished];
        Some(Self { id, stage: *stages.get(usize::from(kind))?, path, key: entry.key.clone() })
    }
}

impl Archive {
    /// Writes its row.
    pub fn reach(&self, transaction: &mut Transaction<'_>, stage: Stage, path: &str) -> Result<(), Error> {
        let (kind, lots) = match stage {
            Stage::Announced => (0, 0),
            Stage::Removed(lots) => (1, lots),
            Stage::Withdrawn => (2, 0),
            Stage::Finished => (3, 0),
        };
        let value: StageRow = (kind, lots.to_be_bytes(), path.to_owned());
        let key = Standing::shape(self.site, &self.day).prefix + self.id.as_str();
        transaction.put_unrecorded(self.site, &key, row::encode(&value))
    }
}
