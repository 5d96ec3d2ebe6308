//! Alarms that an operator has seen. They are listed apart, and are not counted.
//!
//! An alarm's id is a hash of all that it says. So an alarm that gets worse has a new id, and is raised afresh.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use seamline_core::protocol::Read;
use seamline_core::{Entry, codec};
use seamline_link::unix_seconds;
use seamline_server::Acknowledgement;
use seamline_stock_report::RowSource;
use serde::{Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::{Alarm, AlarmKind, Attention, Console};

/// Some troubles can end, and come back in the same words. To acknowledge one of those counts for one shift.
const RECURRING_LIFE: Duration = Duration::from_secs(12 * 60 * 60);

/// An alarm that still holds, and that an operator has seen.
#[derive(Debug, Clone, Serialize)]
pub struct Acknowledged {
    /// The alarm.
    #[serde(flatten)]
    pub alarm: Alarm,
    /// When it was seen.
    #[serde(flatten)]
    pub acknowledgement: Acknowledgement,
}

impl Alarm {
    /// What `seamline cluster acknowledge` takes. Every console gives the same alarm the same id.
    pub fn id(&self) -> String {
        let Self { kind, subject, device, detail } = self;
        format!("{:.12x}", Sha256::digest(codec::encode(&(kind.to_string(), subject, device, detail))))
    }
}

impl Serialize for Alarm {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { kind, subject, device, detail } = self;
        serde_json::json!({ "id": self.id(), "kind": kind, "subject": subject, "device": device, "detail": detail })
            .serialize(serializer)
    }
}

impl AlarmKind {
    /// Whether it tells of something in the books, which stays there.
    fn is_history(self) -> bool {
        matches!(
            self,
            Self::DoubleSpend
                | Self::TicketWithoutStock
                | Self::StockWithoutOrder
                | Self::OrderWithoutPayment
                | Self::EndedTwice
                | Self::LostSale
                | Self::TicketWithoutSale
                | Self::SecondScan
        )
    }
}

impl Console {
    /// Their rows. There are none if the root cannot be read.
    pub(crate) async fn acknowledgements(&self) -> Vec<Entry> {
        let (scope, prefixes) = (self.lines.topology().root, vec![Acknowledgement::PREFIX.into()]);
        self.read_all(Read { scope, keys: Vec::new(), prefixes, after: None }).await.unwrap_or_default()
    }

    /// Sets the acknowledged alarms apart. If the root cannot be read, every alarm stays raised.
    pub(crate) async fn set_acknowledged_apart(&self, attention: &mut Attention) {
        if attention.alarms.is_empty() && attention.warnings.is_empty() {
            return;
        }
        let entries = self.acknowledgements().await;
        let seen: BTreeMap<_, Acknowledgement> = entries
            .iter()
            .filter_map(|it| {
                Some((it.key.strip_prefix(Acknowledgement::PREFIX)?, codec::decode(it.row.value()?).ok()?))
            })
            .collect();
        set_apart(attention, &seen, unix_seconds(SystemTime::now()));
    }
}

fn set_apart(attention: &mut Attention, seen: &BTreeMap<&str, Acknowledgement>, unix_s: u64) {
    let Attention { alarms, warnings, alarm_count, acknowledged, .. } = attention;
    let mut stays = |alarm: &Alarm| {
        let counts = |it: &&Acknowledgement| {
            alarm.kind.is_history()
                || alarm.is_recorded_loss()
                || unix_s.abs_diff(it.unix_s) < RECURRING_LIFE.as_secs()
        };
        let acknowledgement = seen.get(alarm.id().as_str()).filter(counts);
        acknowledged.extend(
            acknowledgement.map(|it| Acknowledged { alarm: alarm.clone(), acknowledgement: it.clone() }),
        );
        acknowledgement.is_none()
    };
    let unlisted = *alarm_count - alarms.len();
    alarms.retain(&mut stays);
    warnings.retain(&mut stays);
    *alarm_count = unlisted + alarms.len();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trouble_that_can_recur_is_raised_again_after_a_shift_and_any_alarm_once_it_changes() {
        let alarm =
            |kind, detail: &str| Alarm { kind, subject: "it".into(), device: None, detail: detail.into() };
        let alarms = [
            alarm(AlarmKind::DeadServer, "dead"),
            alarm(AlarmKind::DoubleSpend, "1"),
            alarm(AlarmKind::DoubleSpend, "2"),
        ];
        let ids = [alarms[0].id(), alarms[1].id()];
        let seen =
            ids.iter().map(|id| (id.as_str(), Acknowledgement { unix_s: 0, note: String::new() })).collect();
        let raised_at = |unix_s| {
            let mut attention = Attention { alarms: alarms.to_vec(), alarm_count: 3, ..Attention::default() };
            set_apart(&mut attention, &seen, unix_s);
            assert_eq!(attention.alarm_count + attention.acknowledged.len(), 3);
            Vec::from_iter(attention.alarms.into_iter().map(|it| it.detail))
        };
        assert_eq!(raised_at(60), ["2"]);
        assert_eq!(raised_at(RECURRING_LIFE.as_secs()), ["dead", "2"]);
    }
}
