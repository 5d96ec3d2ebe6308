//! The list of the ids that a cluster's directory has given to devices, by which it can name one with no server in reach.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use seamline_core::{DeviceId, Identity, Scope};

use super::names::{append_lines, name_line};
use crate::config::{ClusterDirectory, read_list};

impl ClusterDirectory<'_> {
    /// Notes which ids some new devices have.
    pub(crate) fn note_ids<'a>(&self, devices: impl Iterator<Item = &'a Identity>) -> Result<()> {
        append_lines(
            &self.ids_path(),
            devices.map(|it| format!("{} {}", it.device, name_line(it.home, &it.name))),
        )
    }

    /// Every device that this directory has made a token for, with its name.
    pub(crate) fn tokens(&self) -> Result<BTreeMap<DeviceId, String>> {
        let parse = |line: &str| {
            let (id, named) = line.split_once(' ')?;
            Some((id.parse().ok()?, named.split_once(' ')?.1.trim_matches('"').to_owned()))
        };
        Ok(read_list(&self.ids_path())?.unwrap_or_default().lines().filter_map(parse).collect())
    }

    /// The home and name of each token whose id is unknown, since release 0.1.0 made it.
    pub(crate) fn names_without_ids(&self) -> Result<Vec<(Scope, String)>> {
        let ids = read_list(&self.ids_path())?.unwrap_or_default();
        let names = read_list(&self.names_path())?.unwrap_or_default();
        let mut counts = BTreeMap::<&str, usize>::new();
        for named in names.lines() {
            *counts.entry(named).or_default() += 1;
        }
        for (_, named) in ids.lines().filter_map(|line| line.split_once(' ')) {
            counts.entry(named).and_modify(|count| *count = count.saturating_sub(1));
        }
        let parse = |(named, count): (&str, usize)| {
            let (home, name) = named.split_once(' ')?;
            let name = serde_json::from_str(name).unwrap_or_else(|_| name.to_owned());
            Some(std::iter::repeat_n((home.parse::<Scope>().ok()?, name), count))
        };
        Ok(counts.into_iter().filter_map(parse).flatten().collect())
    }

    /// The device that an id, `SITE/NAME` or a name means, among those that this directory has made a token for.
    pub(crate) fn device_named(&self, text: &str) -> Result<DeviceId> {
        if let Some(device) = text.parse().ok().filter(|device: &DeviceId| device.to_string() == text) {
            return Ok(device);
        }
        let (devices, tokens) = self.tokens_named(text)?;
        if tokens > devices.len() {
            bail!(
                "this directory has made a token for a device named {text:?} whose id it has not noted: give the id, from \
                 `seamline cluster devices`"
            );
        }
        match devices[..] {
            [device] => Ok(device),
            [] => {
                bail!("this directory has noted no token for a device named {text:?}: give the device's id")
            }
            ref several => {
                let ids = Vec::from_iter(several.iter().map(DeviceId::to_string)).join(", ");
                bail!(
                    "several tokens were made for a device named {text:?}: give one of their ids, the oldest first: {ids}"
                )
            }
        }
    }

    /// Fails if a name by which servers know a device may mean another. A split or a restore can hide a token's enrolment.
    pub(crate) fn ensure_no_namesake(&self, text: &str, known: DeviceId) -> Result<()> {
        let (mut others, tokens) = self.tokens_named(text)?;
        others.retain(|&device| device != known);
        if others.is_empty() && tokens <= 1 {
            return Ok(());
        }
        let ids = Vec::from_iter(others.iter().map(DeviceId::to_string)).join(", ");
        let others = if others.is_empty() { "whose id it has not noted" } else { &format!("as {ids}") };
        bail!(
            "nothing was done: the servers in reach know a device named {text:?} as {known}, but this directory has also made \
             a token of that name, {others}. That may have enrolled unknown to them, so give the id that you mean"
        )
    }

    /// The noted ids of the tokens for `SITE/NAME` or a name, and how many such tokens were made. Release 0.1.0 noted no ids.
    fn tokens_named(&self, text: &str) -> Result<(Vec<DeviceId>, usize)> {
        let fits = |named: &str| {
            let Some(home) = named.split_once(' ').and_then(|(home, _)| home.parse().ok()) else {
                return false;
            };
            let names = [Some(text), text.strip_prefix(&format!("{home}/"))];
            names.into_iter().flatten().any(|name| name_line(home, name) == named)
        };
        let ids = read_list(&self.ids_path())?.unwrap_or_default();
        let fitting = ids.lines().filter_map(|line| line.split_once(' ')).filter(|(_, named)| fits(named));
        let devices = Vec::from_iter(fitting.filter_map(|(id, _)| id.parse().ok()));
        let names = read_list(&self.names_path())?.unwrap_or_default();
        Ok((devices, names.lines().filter(|named| fits(named)).count()))
    }
}
