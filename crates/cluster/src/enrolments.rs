//! The root's count of enrolments, by which a device can tell of others that a restore has taken away.

use seamline_core::{DeviceId, Dot, Edit, Group, Op, WriterId, codec};
use seamline_store::disk::Result;

use crate::Current;

/// A counter of the devices that have enrolled, but for commands' own. One that runs again after its move counts twice.
pub const ENROLMENT_COUNT_KEY: &str = "$enrolment-count";

impl Current<'_> {
    /// The group that counts a device. Every server makes the same, so it is merged once.
    pub fn count_of_enrolment(&self, device: DeviceId) -> Group {
        let scope = self.topology.root;
        let writer = WriterId::of_seam(scope).derive("enrolment", &codec::encode(&device));
        let edits = vec![Edit { scope, key: ENROLMENT_COUNT_KEY.into(), op: Op::Add(1) }];
        Group { dot: Dot { writer, sequence: 1 }, home: scope, edits }
    }

    pub fn enrolment_count(&self) -> Result<i64> {
        Ok(self.state.row(self.topology.root, ENROLMENT_COUNT_KEY)?.count)
    }
}
