//! The devices whose apps a cluster [does not serve](Format::serves), or soon will not.
//!
//! Servers remember a device's format only until they restart. One that is kept out goes on calling, so it is soon known again.

use std::sync::Arc;

use seamline_core::{Format, Scope};

use crate::devices::Fleet;
use crate::{Alarm, AlarmKind, Console, DeviceRow, Error};

/// What moving a cluster to a format would do to its devices. Each is named by its home and name.
#[derive(Debug, Clone)]
pub struct OldApps {
    /// Those that it would keep out, by their last calls.
    pub kept_out: Vec<String>,
    /// Those that no running server has heard from, and whose release is therefore unknown.
    pub unheard: Vec<String>,
    /// The scopes whose devices are in neither list, because no host serves them.
    pub unserved: Vec<Scope>,
}

impl Console {
    /// Leaves out revoked devices, and those of commands.
    pub async fn old_apps(self: &Arc<Self>, cluster: Format) -> Result<OldApps, Error> {
        let fleet = self.fleet().await?;
        let names = |is_wanted: &dyn Fn(&DeviceRow) -> bool| {
            fleet.in_order().iter().filter(|it| is_wanted(it)).map(DeviceRow::home_and_name).collect()
        };
        Ok(OldApps {
            kept_out: names(&|it| it.is_kept_out_at(cluster)),
            unheard: names(&|it| it.is_in_use() && it.format.is_none()),
            unserved: fleet.unserved.clone(),
        })
    }
}

impl DeviceRow {
    pub(crate) fn is_kept_out_at(&self, cluster: Format) -> bool {
        self.is_in_use() && self.format.is_some_and(|app| !cluster.serves(app))
    }

    fn is_in_use(&self) -> bool {
        !self.revoked && !self.is_of_command()
    }

    fn home_and_name(&self) -> String {
        format!("{}/{}", self.home, self.name)
    }
}

pub(crate) fn alarms(fleet: &Fleet) -> impl Iterator<Item = Alarm> {
    fleet.in_order().iter().filter(|it| it.is_kept_out_at(fleet.format)).map(|device| Alarm {
        kind: AlarmKind::KeptOutDevice,
        subject: device.home_and_name(),
        device: Some(device.id.clone()),
        detail: "Its app is too old for this release's servers. It works as if offline, so a gate admits refunded tickets, \
                 and a till's sales are on its own disk alone. Update the app, or revoke the device."
            .into(),
    })
}
