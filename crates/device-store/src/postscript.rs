//! A witness for a disk that cannot overwrite: an empty file beside the witness's own, whose name says what that cannot.
//!
//! The name also has a [`Mark`] beyond the witness's, and the marker then moves there. A postscript counts only while the
//! marker stands at its mark. Whoever loses it, or knows of none, finds the marker ahead of the witness, and so takes the
//! files for a copy. No restore therefore brings the earlier witness back.

use std::io;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use seamline_core::RunId;
use seamline_platform::fs;

use super::marker::Mark;
use super::open_private;
use super::witness::{Witness, with_suffix};

const INFIX: &str = ".says-";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Postscript {
    pub mark: Mark,
    pub witness: Witness,
}

impl Postscript {
    /// All that are beside a witness, whether they count or not.
    pub fn find(witness_path: &Path) -> io::Result<Vec<Self>> {
        let stem = with_suffix(witness_path, INFIX);
        let parse = |entry: fs::DirEntry| {
            let path = entry.path();
            let rest =
                path.as_os_str().as_encoded_bytes().strip_prefix(stem.as_os_str().as_encoded_bytes())?;
            let (number, fingerprint, run, groups) = str::from_utf8(rest).ok()?.split('-').collect_tuple()?;
            Some(Self {
                mark: Mark { number: number.parse().ok()?, fingerprint: fingerprint.parse().ok()? },
                witness: Witness { run: RunId(run.parse().ok()?), groups: groups.parse().ok()? },
            })
        };
        fs::read_dir(witness_path.with_file_name(""))?.filter_map_ok(parse).collect()
    }

    /// Makes it durable.
    pub fn create(self, witness_path: &Path) -> io::Result<()> {
        open_private(&self.path(witness_path)).map(drop)
    }

    /// One that stays does no harm, since the marker has moved on.
    pub fn remove(self, witness_path: &Path) {
        fs::remove_file(self.path(witness_path)).ok();
    }

    fn path(self, witness_path: &Path) -> PathBuf {
        let Self { mark: Mark { number, fingerprint }, witness: Witness { run, groups } } = self;
        with_suffix(witness_path, &format!("{INFIX}{number}-{fingerprint}-{}-{groups}", run.0))
    }
}
