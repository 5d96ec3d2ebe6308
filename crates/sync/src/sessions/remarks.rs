//! Working out the [`Remarks`] on a device's group.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use seamline_cluster::Current;
use seamline_core::{DeviceId, Dot, Edit, WriterId, fail_point, key};
use seamline_store::disk::Result;
use seamline_store::{Remarks, named_versions};

/// For each of a device's runs, the groups that have come on this connection since it last skipped one.
#[derive(Default)]
pub(super) struct Uploaded(BTreeMap<WriterId, RangeInclusive<u64>>);

impl Uploaded {
    /// Forgets all other runs, since a device can greet again without end. To forget one is as if it had called again.
    pub fn keep(&mut self, is_named: impl Fn(&WriterId) -> bool) {
        self.0.retain(|writer, _| is_named(writer));
    }

    /// Notes a group, and returns the remarks on it, if there are any. `creations` are among `edits`.
    pub fn remark_on(
        &mut self,
        (device, dot, is_late): (DeviceId, Dot, bool),
        edits: &[Edit],
        creations: &[&Edit],
        current: &Current,
    ) -> Result<Option<Remarks>> {
        let (early, unchecked, places) = Default::default();
        let mut remarks = Remarks { device, creations: places, early, unchecked, defies_notes: false };
        let (mut creations, mut names_any) = (creations.iter().peekable(), false);
        for (place, edit) in edits.iter().filter(|edit| !key::is_system(&edit.key)).enumerate() {
            if creations.next_if(|creation| std::ptr::eq(**creation, edit)).is_some() {
                remarks.creations.push(place);
            }
            if is_late && let Some(replacer) = current.state.replacer(dot, edit)? {
                remarks.defies_notes |= current.topology.revoked.contains(&replacer);
            }
            for version in named_versions(dot, edit) {
                names_any = true;
                if self.0.get(&version.writer).is_some_and(|run| run.contains(&version.sequence))
                    && !fail_point!("own-upload-taken-for-early")
                {
                    continue;
                }
                if !current.state.hosts(edit.scope) {
                    remarks.unchecked.insert((edit.scope, version));
                } else if !current.state.is_merged(edit.scope, version)? {
                    remarks.early.insert((edit.scope, version));
                }
            }
        }
        let earlier = self.0.get(&dot.writer).filter(|run| run.end() + 1 == dot.sequence);
        self.0.insert(dot.writer, earlier.map_or(dot.sequence, |run| *run.start())..=dot.sequence);
        Ok((names_any || remarks.defies_notes || !remarks.creations.is_empty()).then_some(remarks))
    }
}

#[cfg(test)]
impl Uploaded {
    pub fn of_runs(writers: &[WriterId]) -> Self {
        Self(writers.iter().map(|&writer| (writer, 1..=1)).collect())
    }

    pub fn runs(&self) -> Vec<WriterId> {
        self.0.keys().copied().collect()
    }
}
