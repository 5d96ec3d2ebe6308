//! Judges a record of what clients sent and got back against Seamline's promises.
//!
//! This crate was written from the promises and the public documents, without reading the store, and depends
//! on none of it. A record goes through it in this order:
//!
//! 1. [`record`] is the format, with its writer and reader.
//! 2. `load` reduces the record to a `history`: who did what, and who was shown what.
//! 3. `rules` tries each [`Rule`] on the history, and the [`Verdict`] says how each fared.

mod findings;
mod history;
mod load;
pub mod record;
mod rule;
mod rules;
mod verdict;

use std::path::Path;

pub use record::reader::Error;
pub use rule::Rule;
pub use verdict::{Evidence, Tally, Verdict, Violation};

/// Judges the record at `path`, which is a folder of files or a single file.
///
/// A broken promise is not an error, but part of the verdict.
pub fn check(path: &Path) -> Result<Verdict, Error> {
    let files = record::reader::files(path)?;
    let (history, findings) = load::load(&files)?;
    Ok(rules::judge(&history, findings, &files))
}
