//! The directory's list of what commands have done to the cluster, by which a restore names the changes that its backup lacks.
//!
//! A command adds one line before it acts, and another afterwards with a cut that has all that it did. The last line on a change counts.

use std::collections::BTreeMap;

use anyhow::Result;
use seamline_core::{Incarnation, Position};
use seamline_device::Device;
use seamline_server::{Backup, NotedChange, OperatorChange, Records, bars_old_commands};

use crate::config::{ClusterDirectory, read_list};
use crate::errand;
use crate::token::append_lines;

impl ClusterDirectory<'_> {
    pub(crate) fn note_change(
        &self,
        change: &OperatorChange,
        incarnation: Incarnation,
        cut: Option<Position>,
    ) -> Result<()> {
        let line = serde_json::to_string(&NotedChange { change: change.clone(), incarnation, cut })?;
        append_lines(&self.changes_path(), [line].into_iter())
    }

    /// Does a command's work on a device, between its two lines. Work that fails may have changed something too.
    pub(crate) async fn noting<T>(
        &self,
        command: String,
        device: &Device,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let change = OperatorChange::Made(command);
        self.note_change(&change, device.topology()?.incarnation, None)?;
        let outcome = work.await;
        if errand::sync(device).await.is_ok() {
            self.note_change(&change, device.topology()?.incarnation, device.last_cut()?)?;
        }
        outcome
    }

    /// Whether a command's last run never wrote its second line.
    pub(crate) fn was_cut_short(&self, command: &str) -> Result<bool> {
        let change = OperatorChange::Made(command.to_owned());
        Ok(self.changes()?.iter().any(|noted| noted.change == change && noted.cut.is_none()))
    }

    /// What the directory knows, and a backup may not.
    pub(crate) fn records(&self, backup: &Backup) -> Result<Records> {
        Ok(Records {
            are_all_changes_noted: bars_old_commands(backup.state(), &backup.label().topology)?,
            tokens: self.tokens()?,
            names_without_ids: self.names_without_ids()?,
            changes: self.changes()?,
        })
    }

    /// A line that a crash cut short is left out. If that was a first line, its command never acted.
    pub(crate) fn changes(&self) -> Result<Vec<NotedChange>> {
        let list = read_list(&self.changes_path())?.unwrap_or_default();
        let noted = list.lines().filter_map(|line| serde_json::from_str::<NotedChange>(line).ok());
        Ok(BTreeMap::from_iter(noted.map(|noted| (noted.change.clone(), noted))).into_values().collect())
    }
}
