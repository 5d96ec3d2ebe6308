//! The root's count of enrolments, by which a device can tell of others that a restore or lost history has taken away.
//!
//! | key in the root, since format 35 | value |
//! | --- | --- |
//! | `$enrolment-count` | a counter of the devices that have enrolled, but for commands' own. One that runs again after its move counts twice. |
//! | `$enrolled-at/<seconds since 1970>/<device>` | nothing, or a byte if the device was counted again and reports no count. It goes into the lane before that device's count. |
//!
//! A device that enrols after a loss must not pass for one that was lost. So a count is told with the latest date of its cut, and
//! those with a later date are left out when it is compared. A device that is counted again has its certificate's date.
//! If its library reports no count, it is also left out in that very second, unless that second has just the devices that were told of.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use seamline_core::roll::Enrolments;
use seamline_core::{DeviceId, Dot, Edit, Group, Op, WriterId, codec};
use seamline_store::disk::Result;

use crate::{Current, Recovery};

pub const ENROLMENT_COUNT_KEY: &str = "$enrolment-count";
const DATE_PREFIX: &str = "$enrolled-at/";
/// The most devices of one second that are hashed, since that is done anew as each enrols.
const HASHED_MAX: usize = 64;

impl Current<'_> {
    /// The groups that count a device, once however often it asks.
    pub fn count_of_enrolment(&self, device: DeviceId, unix_s: u64, is_mute: bool) -> Result<Vec<Group>> {
        if self.is_counted(device)? {
            return Ok(Vec::new());
        }
        let scope = self.topology.root;
        let key = format!("{}{device}", prefix_of_date(unix_s));
        let op = Op::Write { replaces: Vec::new(), value: Vec::from_iter(is_mute.then_some(1_u8)).into() };
        let date = Recovery::group(self.topology, vec![Edit { scope, key, op }]);
        let edits = vec![Edit { scope, key: ENROLMENT_COUNT_KEY.into(), op: Op::Add(1) }];
        Ok(vec![date, Group { dot: self.dot_of_count(device), home: scope, edits }])
    }

    /// Those of the latest cut, given those of an earlier one.
    pub fn enrolments(&self, earlier: Enrolments) -> Result<Enrolments> {
        let mut latest_unix_s = earlier.latest_unix_s;
        self.for_each_enrolled_after(earlier, |unix_s, _| latest_unix_s = unix_s)?;
        let count = self.enrolment_count()?;
        if (count, latest_unix_s) == (earlier.count, earlier.latest_unix_s) {
            return Ok(earlier);
        }
        Ok(Enrolments { count, latest_unix_s, latest_hash: self.hash_of_second(latest_unix_s)? })
    }

    /// Whether the latest cut lacks some of the enrolments that a device was told of.
    pub fn lacks_enrolments(&self, told: Enrolments) -> Result<bool> {
        if told.count <= 0 {
            return Ok(false);
        }
        let (mut count, mut newcomers) = (self.enrolment_count()?, BTreeSet::new());
        self.for_each_enrolled_after(told, |_, device| newcomers.extend([device]))?;
        if told.latest_hash.is_none() || told.latest_hash != self.hash_of_second(told.latest_unix_s)? {
            self.state.scan(self.topology.root, &prefix_of_date(told.latest_unix_s), None, |stored| {
                if stored.decode()?.versions.iter().any(|version| !version.value.is_empty()) {
                    newcomers.extend(parse_date(stored.key).map(|(_, device)| device));
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
        for device in newcomers {
            count -= i64::from(self.is_counted(device)?);
        }
        Ok(count < told.count)
    }

    fn for_each_enrolled_after(&self, known: Enrolments, mut visit: impl FnMut(u64, DeviceId)) -> Result<()> {
        let after = format!("{}~", prefix_of_date(known.latest_unix_s));
        self.state.scan(self.topology.root, DATE_PREFIX, Some(&after), |stored| {
            if let Some((unix_s, device)) = parse_date(stored.key) {
                visit(unix_s, device);
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// A hash of the counted devices that have this date.
    fn hash_of_second(&self, unix_s: u64) -> Result<Option<WriterId>> {
        let (root, mut dated, mut counted) = (self.topology.root, Vec::new(), Vec::new());
        self.state.scan(root, &prefix_of_date(unix_s), None, |stored| {
            dated.extend(parse_date(stored.key).map(|(_, device)| device));
            Ok(if dated.len() > HASHED_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if dated.len() > HASHED_MAX {
            return Ok(None);
        }
        for device in dated {
            counted.extend(self.is_counted(device)?.then_some(device));
        }
        Ok(Some(WriterId::of_seam(root).derive("enrolments", &codec::encode(&counted))))
    }

    fn enrolment_count(&self) -> Result<i64> {
        Ok(self.state.row(self.topology.root, ENROLMENT_COUNT_KEY)?.count)
    }

    fn is_counted(&self, device: DeviceId) -> Result<bool> {
        Ok(self.state.hosts(self.topology.root)
            && self.state.is_merged(self.topology.root, self.dot_of_count(device))?)
    }

    fn dot_of_count(&self, device: DeviceId) -> Dot {
        Dot {
            writer: WriterId::of_seam(self.topology.root).derive("enrolment", &codec::encode(&device)),
            sequence: 1,
        }
    }
}

fn prefix_of_date(unix_s: u64) -> String {
    format!("{DATE_PREFIX}{unix_s:020}/")
}

fn parse_date(key: &str) -> Option<(u64, DeviceId)> {
    let (unix_s, device) = key[DATE_PREFIX.len()..].split_once('/')?;
    Some((unix_s.parse().ok()?, device.parse().ok()?))
}
