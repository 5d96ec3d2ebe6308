//! Alarms that an operator has seen. They are listed apart, and are not counted.
//!
//! An alarm's id is a hash of all that it says. So an alarm that gets worse has a new id, and is raised afresh.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use seamline_core::protocol::Read;
use seamline_core::{Entry, ServerId, codec};
use seamline_link::unix_seconds;
use seamline_server::Acknowledgement;
use seamline_stock_report::RowSource;
use serde::{Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::cluster::RollCall;
use crate::{Alarm, AlarmKind, Attention, Console};

/// Some troubles can end, and come back in the same words. To acknowledge one of those counts for one shift.
const RECURRING_LIFE: Duration = Duration::from_secs(12 * 60 * 60);
/// A peer that is up is heard more often than this.
const SILENCE_MIN_S: u64 = 2;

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
        let detail = match kind {
            AlarmKind::EndedTwice => &Vec::from_iter(detail.split(' ').map(in_cents)).join(" "),
            _ => detail,
        };
        format!("{:.12x}", Sha256::digest(codec::encode(&(kind.to_string(), subject, device, detail))))
    }
}

/// Makes `4500,` of `45.00,`. Acknowledgements are stored under ids that were made of amounts in that form.
fn in_cents(word: &str) -> String {
    let (amount, punctuation) = word.split_at(word.trim_end_matches([',', '.']).len());
    let cents =
        amount.split_once('.').and_then(|(whole, cents)| [whole, cents].concat().parse::<i128>().ok());
    cents.map_or_else(|| word.to_owned(), |cents| format!("{cents}{punctuation}"))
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
                | Self::UncheckedSale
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
    pub(crate) async fn set_acknowledged_apart(&self, attention: &mut Attention, roll_call: &RollCall) {
        if attention.alarms.is_empty() && attention.warnings.is_empty() {
            return;
        }
        let entries = self.acknowledgements().await;
        let mut seen: BTreeMap<_, Acknowledgement> = entries
            .iter()
            .filter_map(|it| {
                Some((it.key.strip_prefix(Acknowledgement::PREFIX)?, codec::decode(it.row.value()?).ok()?))
            })
            .collect();
        let unix_s = unix_seconds(SystemTime::now());
        for alarm in &attention.alarms {
            if let Some(silent_s) = length_of_outage(alarm, roll_call) {
                let id = alarm.id();
                seen.retain(|seen, it| {
                    *seen != id || it.unix_s.saturating_add(silent_s + SILENCE_MIN_S) >= unix_s
                });
            }
        }
        set_apart(attention, &seen, unix_s);
    }
}

/// For how many seconds no peer has heard the server that an alarm is about. What was acknowledged before that was another outage.
///
/// If none has heard it since they started, it may have been up until then. So only the time that they have listened counts.
fn length_of_outage(alarm: &Alarm, roll_call: &RollCall) -> Option<u64> {
    if !matches!(alarm.kind, AlarmKind::DeadServer | AlarmKind::UnfitServer) {
        return None;
    }
    let is_subject = |server: ServerId| alarm.subject == format!("server {server}");
    let peers = roll_call.statuses().flat_map(|status| &status.peers);
    let silences = peers.filter(|peer| is_subject(peer.id)).filter_map(|peer| peer.silent_ms);
    let listened_s = || {
        let absences = roll_call.overviews().flat_map(|overview| &overview.absent);
        absences.filter(|(server, _)| is_subject(**server)).map(|(_, time)| time.as_secs()).max()
    };
    silences
        .min()
        .map(|silent_ms| silent_ms / 1000)
        .or_else(listened_s)
        .filter(|&silent_s| silent_s >= SILENCE_MIN_S)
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
    fn an_alarm_keeps_the_id_that_it_had_while_its_amounts_were_in_cents() {
        let id = |detail: &str| {
            Alarm { kind: AlarmKind::EndedTwice, subject: "it".into(), device: None, detail: detail.into() }
                .id()
        };
        assert_eq!(
            id("45.00 too much: 0.50, 0.05, 0.00, 10.00, 100.05. Ask"),
            id("4500 too much: 50, 5, 0, 1000, 10005. Ask")
        );
        assert_ne!(id("45.00 too much"), id("46.00 too much"));
    }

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
