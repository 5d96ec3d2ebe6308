//! The cluster directory's list of archives. The cluster's own rows of them do not outlive a restore.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use seamline_core::protocol::ReadError;
use seamline_device::{Entry, Read, Scope};
use seamline_tickets::archive::{Archive, Stage, Standing};
use seamline_tickets::{Books, Name};
use serde::{Deserialize, Serialize};

use super::file::Reader;
use crate::config::ClusterDirectory;
use crate::lists::List;
use crate::operator::Operator;

pub const ARCHIVES: List<Known> = List::named("archives");

/// An archive that there has been.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Known {
    pub id: Name,
    pub site: Scope,
    pub day: Name,
    /// Where its file was.
    pub path: String,
    /// Whether it may have taken sales out of the cluster.
    pub has_begun: bool,
}

impl Known {
    /// Adds an archive to the directory's list.
    pub fn note(
        directory: &ClusterDirectory<'_>,
        archive: &Archive,
        path: &Path,
        has_begun: bool,
    ) -> Result<()> {
        let Archive { id, site, day, .. } = archive.clone();
        let path = std::path::absolute(path)?.display().to_string();
        ARCHIVES.add(directory, &[Self { id, site, day, path, has_begun }])
    }

    /// Reads a row of the order book, if it is an archive's.
    pub fn of_row(entry: &Entry) -> Option<(Self, Stage)> {
        let Standing { id, stage, path, .. } = Standing::of(entry)?;
        let day = entry.key.split('/').nth(1)?.parse().ok()?;
        Some((Self { id, site: entry.scope, day, path, has_begun: stage != Stage::Withdrawn }, stage))
    }

    /// Whether a file of it must be assumed. Nobody is told to keep one that removed nothing.
    pub fn may_exist(&self) -> bool {
        let path = Path::new(&self.path);
        let is_another = || Reader::open(path).is_ok_and(|reader| reader.label.archive.id != self.id);
        self.has_begun || (path.exists() && !is_another())
    }

    /// Words for some archives, each named once although it may have had several paths.
    pub fn describe<'a>(archives: impl IntoIterator<Item = &'a Self>) -> String {
        let mut ids = BTreeSet::new();
        let distinct = archives.into_iter().filter(|known| ids.insert(&known.id));
        let words =
            distinct.map(|Self { id, path, .. }| format!("{} (id {id})", crate::terminal::printable(path)));
        Vec::from_iter(words).join(", ")
    }
}

/// Adds the archives that a cluster may have if it was founded before format 35, since the commands of release 0.2.0 keep no list.
pub async fn note_earlier(operator: &mut Operator<'_>) -> Result<()> {
    if !operator.directory().dialer(None)?.is_from_before_format_35() {
        return Ok(());
    }
    let mut archives = Vec::new();
    for site in Vec::from_iter(operator.overview().placement.topology.scopes.keys().copied()) {
        match of_site(site, operator).await {
            // A recovery shows no order. The next backup lists them.
            Err(error) if error.is::<ReadError>() => {}
            found => archives.extend(found.with_context(|| format!("cannot list {site}'s archives"))?),
        }
    }
    ARCHIVES.add(operator.directory(), &archives)
}

/// It reads only one page of each day's orders.
async fn of_site(site: Scope, operator: &mut Operator<'_>) -> Result<Vec<Known>> {
    let read = |prefix: String, after| Read { scope: site, keys: Vec::new(), prefixes: vec![prefix], after };
    let (book, mut after, mut archives) = (Books { site, day: None }.orders().prefix, None, Vec::new());
    loop {
        let page = operator.read_page(read(book.clone(), after)).await?;
        let day =
            page.rows.iter().find_map(|keyed| keyed.0.strip_prefix(&book)?.split_once('/')?.0.parse().ok());
        after = match day {
            Some(day) => {
                let rows = operator.read_all(read(Standing::shape(site, &day).prefix, None)).await?;
                archives.extend(rows.iter().filter_map(Known::of_row).map(|(known, _)| known));
                Some(format!("{book}{day}/{}", char::MAX))
            }
            None => page.stopped_at,
        };
        if after.is_none() {
            return Ok(archives);
        }
    }
}
