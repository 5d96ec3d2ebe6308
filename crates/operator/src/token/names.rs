//! The list of the names that a cluster's directory has given to devices.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use seamline_core::Scope;

use crate::config::{ClusterDirectory, read_list};

impl ClusterDirectory<'_> {
    /// Numbered names that this directory has given to no device of a home.
    pub(crate) fn next_names(&self, home: Scope, name: &str, count: u32) -> Result<Vec<String>> {
        let list = read_list(&self.names_path())?.unwrap_or_default();
        let taken: HashSet<_> = list.lines().collect();
        let numbered = (1_u64..).map(|number| format!("{name}-{number}"));
        Ok(numbered.filter(|name| !taken.contains(&*name_line(home, name))).take(count as usize).collect())
    }

    /// Notes what a home's new devices are called, so that the next batch goes on numbering.
    pub(crate) fn note_names(&self, home: Scope, names: &[String]) -> Result<()> {
        append_lines(&self.names_path(), names.iter().map(|name| name_line(home, name)))
    }
}

pub fn append_lines(path: &Path, lines: impl Iterator<Item = String>) -> Result<()> {
    // The line break comes first, so that a line which a crash cut short spoils no other.
    let lines: String = lines.map(|line| format!("\n{line}")).collect();
    let file = File::options().append(true).create(true).open(path);
    file.and_then(|mut file| file.write_all(lines.as_bytes()).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot add to {}", path.display()))
}

pub(super) fn name_line(home: Scope, name: &str) -> String {
    format!("{home} {name:?}")
}
