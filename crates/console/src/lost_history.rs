//! The root's record of the devices that have seen history which is lost.
//!
//! A server names such a device in its status only for a while, and only as long as it has its disk. The record lasts.

use std::collections::BTreeMap;

use seamline_core::protocol::Read;
use seamline_core::{DeviceId, Identity, Shape, codec};
use seamline_server::BEREFT_PREFIX;
use seamline_stock_report::RowSource;

use crate::{Alarm, AlarmKind, Console};

const DETAIL: &str = "It once saw edits that the servers had lost, and some may not have come back. \
    See \"History was lost\" in docs/incidents.md, and acknowledge this once you have checked its sales.";

impl Alarm {
    /// Whether it is of that record, and so never ends.
    pub(crate) fn is_recorded_loss(&self) -> bool {
        self.detail == DETAIL || self.detail.starts_with(crate::recovery::GIVEN_UP)
    }
}

impl Console {
    /// An alarm for each recorded device that no server `names` now. A root that cannot be read has an alarm of its own.
    pub(crate) async fn recorded_losses(&self, names: impl Fn(DeviceId) -> bool) -> Vec<Alarm> {
        let read = Read::of(Shape::new(self.lines.topology().root, BEREFT_PREFIX));
        let rows = self.read_all(read).await.unwrap_or_default();
        let recorded = rows.iter().filter_map(|entry| codec::decode::<Identity>(entry.row.value()?).ok());
        let unnamed = recorded.filter(|it| !names(it.device)).map(|it| (it.device, it.name));
        let alarm = |(device, subject): (DeviceId, String)| Alarm {
            kind: AlarmKind::LostHistory,
            subject,
            device: Some(device.to_string()),
            detail: DETAIL.into(),
        };
        BTreeMap::from_iter(unnamed).into_iter().map(alarm).collect()
    }
}
