//! The alarms of a restored cluster: what its recovery waits for, and what an operator has given up. And that of lost history.

use seamline_core::protocol::Read;
use seamline_server::{Doubt, LostRegion, Missing, RecoveryStage, RollStage};
use seamline_stock_report::RowSource;

use crate::{Alarm, AlarmKind, Console, Error};

/// A large fleet always has devices away, and they must not crowd out every other alarm.
const NAMED_MAX: usize = 20;
const ADVICE: &str = "It was restored, and shows no edit and grants no stock until nothing is missing. Let every device sync. \
    `seamline cluster recovery` lists what is missing, and with `--accept-losing-edits` gives that up.";
const MISSED: &str = "A device was shown history that no server in reach has, so units that look free may be sold. None is granted. \
    Start or replace the servers that are away. `seamline cluster recovery --accept-selling-twice` goes on without that history.";
const IN_DOUBT: &str = "Servers' disks have gone back, so the cluster shows no edit and grants no stock. Let every device sync, \
    and then run `seamline cluster recovery --accept-selling-twice`. Without the flag, it lists the tills that it knows to be away.";
const FORKED: &str = "Servers' disks went back, a seam went on deciding, and its lost decisions have turned up. Its books are \
    wrong, so the cluster shows no edit and grants no stock. Run `seamline backup`, and `seamline restore` that file.";
const ROLL_CALL: &str = "It was given up, and some of its devices have yet to call. Those that saw its last moments are shown \
    nothing meanwhile. `seamline cluster give-up-region` lists the rest, and with `--accept-selling-twice` stops waiting.";
pub(crate) const GIVEN_UP: &str = "A recovery from a restore has ended without all of its edits.";

impl Console {
    /// Whether the cluster is recovering, and the alarms for all that is missing. A root that cannot be read has an alarm of its own.
    pub(crate) async fn recovery_alarms(&self) -> (bool, Vec<Alarm>) {
        let (scope, incarnation) = (self.lines.topology().root, self.lines.topology().incarnation);
        let entries = self.read_all(Doubt::read(scope, incarnation)).await.unwrap_or_default();
        let doubt = Doubt::of_rows(incarnation, entries.iter().map(|entry| (entry.key.as_str(), &entry.row)));
        let detail = if doubt.is_forked {
            FORKED
        } else if doubt.is_open() {
            IN_DOUBT
        } else {
            MISSED
        };
        let (is_open, mut alarms) = self.alarms_of_restore().await;
        alarms.extend(doubt.stops_grants().then(|| Alarm {
            kind: AlarmKind::Recovering,
            subject: "all stock".into(),
            device: None,
            detail: detail.into(),
        }));
        let lost = self.lost_region().await;
        alarms.extend((lost.stage() != RollStage::Over).then(|| Alarm {
            kind: AlarmKind::Recovering,
            subject: format!("region {}", lost.region()),
            device: None,
            detail: ROLL_CALL.into(),
        }));
        (is_open || doubt.stops_cuts() || lost.stage() == RollStage::Merging, alarms)
    }

    async fn lost_region(&self) -> LostRegion {
        let (scope, key) = (self.lines.topology().root, LostRegion::key(self.lines.topology().incarnation));
        let entries = self.read_all(Read { scope, keys: vec![key], prefixes: Vec::new(), after: None }).await;
        entries.unwrap_or_default().first().map(|entry| LostRegion::of_row(&entry.row)).unwrap_or_default()
    }

    /// A recovery hides the books and the catalog, which must not pass for empty.
    pub(crate) async fn check_not_recovering(&self) -> Result<(), Error> {
        if self.recovery_alarms().await.0 { Err(Error::Recovering) } else { Ok(()) }
    }

    async fn alarms_of_restore(&self) -> (bool, Vec<Alarm>) {
        let topology = self.lines.topology();
        if !topology.incarnation.is_restored() {
            return (false, Vec::new());
        }
        let entries = self.read_all(Missing::read(topology.root)).await.unwrap_or_default();
        let (stage, missing) = Missing::list(entries.iter().map(|entry| (entry.key.as_str(), &entry.row)));
        let is_open = stage == Some(RecoveryStage::Open);
        let (awaited, given_up): (Vec<_>, Vec<_>) =
            missing.into_iter().partition(|it| is_open && it.incarnation == topology.incarnation);
        let mut alarms = Vec::from_iter(is_open.then(|| Alarm {
            kind: AlarmKind::Recovering,
            subject: "the cluster".into(),
            device: None,
            detail: ADVICE.into(),
        }));
        alarms.extend(name(awaited, AlarmKind::Recovering, "The recovery waits for it."));
        alarms.extend(name(given_up, AlarmKind::LostHistory, GIVEN_UP));
        (is_open, alarms)
    }
}

fn name(missing: Vec<Missing>, kind: AlarmKind, opening: &str) -> impl Iterator<Item = Alarm> {
    let others = (missing.len() > NAMED_MAX).then(|| Alarm {
        kind,
        subject: format!("each of {} more", missing.len() - NAMED_MAX),
        device: None,
        detail: format!("{opening} `seamline cluster recovery` lists them all."),
    });
    let alarm = move |Missing { device, subject, reason, incarnation }| Alarm {
        kind,
        subject,
        device: device.map(|device| device.to_string()),
        detail: format!("{opening} {reason} That restore began incarnation {incarnation}."),
    };
    missing.into_iter().take(NAMED_MAX).map(alarm).chain(others)
}
