//! Each device's share of a server's time, and of the bytes that it keeps and sends.
//!
//! A device that is over its budget is only slowed, since an honest backlog can pass any budget: its messages are *held*
//! here, in order, until it has paid for the earlier ones. To the rest of the server that is a slow network, so it can
//! break no promise. The account is the device's and not the connection's, so calling again gains nothing.
//!
//! What a device may spend at once is small, and groups and claims are let in a few at a time. So no turn of the server
//! has much more of one device's work than its dearest single group or message.

mod cost;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub(crate) use cost::Cost;
use foldhash::HashMap;
use seamline_cluster::{SessionId, Tuning};
use seamline_core::protocol::{ToServer, Upload};
use seamline_core::rights::{StockChange, Supply, Want};
use seamline_core::{DeviceId, Moment, RunId, WriterId};
use seamline_store::Surcharge;
use serde::{Deserialize, Serialize};

/// A device may spend the time that it is due in this long at once.
const TIME_BURST: Duration = Duration::from_millis(50);
/// The same for bytes, which hold nobody up by coming together.
const BYTES_BURST: Duration = Duration::from_secs(1);
/// What checking a group reads is known only afterwards, so the account is looked at again after so many. It is more
/// than a turn of uploads, so that a backlog is still told from a live sale.
const GROUPS_AT_ONCE_MAX: usize = 16;
/// No debt takes longer than this to pay, so that an honest device is never shut out.
const DEBT_MAX: Duration = Duration::from_secs(30);
/// How much of one session's messages is held, by their cost in bytes. It is several times an upload window.
const HELD_BYTES_MAX: usize = 8 << 20;
/// What a held message counts for at least, so that tiny ones are bounded too.
const HELD_MESSAGE_BYTES_MIN: usize = 256;
/// A device is named once it has been held up for this long in all. A burst of honest work takes less.
const NAMED_AFTER: Duration = Duration::from_secs(1);
/// It is forgotten once it has kept within its budget for this long.
const MEMORY: Duration = Duration::from_secs(60);
/// Longer than a group takes from upload to merge.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Budgets {
    accounts: HashMap<DeviceId, Account>,
    held: BTreeMap<SessionId, Held>,
    /// Whose runs have uploaded since the last sweep, and before it. A device may be gone when its groups are merged.
    authors: [HashMap<WriterId, DeviceId>; 2],
    time_ms_per_s: u32,
    bytes_per_s: u64,
    swept_at: Moment,
}

#[derive(Default)]
struct Account {
    /// When all that it has spent will have been paid for, at its rates.
    time_paid_at: Moment,
    bytes_paid_at: Moment,
    /// How long it has been over its budget, and until when.
    slowed: Duration,
    slowed_until: Moment,
    /// Its latest run among the authors since the last sweep.
    run: Option<RunId>,
}

struct Held {
    device: DeviceId,
    messages: VecDeque<(ToServer, usize)>,
    bytes: usize,
}

/// A device that has lately been slowed for passing its budget.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowedDevice {
    /// The device.
    pub device: DeviceId,
    /// For how long in all.
    pub slowed_ms: u64,
}

/// A session has sent far more than any device does without waiting for answers.
#[derive(Debug, thiserror::Error)]
#[error("too much was sent while this device was being slowed")]
pub(crate) struct Flooded;

impl Budgets {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            accounts: HashMap::default(),
            held: BTreeMap::new(),
            authors: Default::default(),
            time_ms_per_s: tuning.device_time_ms_per_s,
            bytes_per_s: tuning.device_bytes_per_s,
            swept_at: Moment::default(),
        }
    }

    /// Returns as much of a message as may be acted on now, and holds the rest.
    pub fn admit(
        &mut self,
        (session, device): (SessionId, DeviceId),
        message: ToServer,
        now: Moment,
    ) -> Result<Option<ToServer>, Flooded> {
        // These cost next to nothing, need no order, and keep the device's cuts coming.
        if matches!(message, ToServer::Heartbeat | ToServer::Applied(_)) {
            return Ok(Some(message));
        }
        let (admitted, rest) = if self.is_holding(session) || self.due_at(device) > now {
            (None, Some(message))
        } else {
            let (admitted, rest) = self.pay(device, message, now);
            (Some(admitted), rest)
        };
        if let Some(rest) = rest.map(weighed) {
            let held =
                self.held.entry(session).or_insert(Held { device, messages: VecDeque::new(), bytes: 0 });
            held.bytes += rest.1;
            held.messages.push_back(rest);
            if held.bytes > HELD_BYTES_MAX {
                return Err(Flooded);
            }
        }
        Ok(admitted)
    }

    /// The next of a session's held messages, if its device can now pay for it.
    pub fn release(&mut self, session: SessionId, now: Moment) -> Option<ToServer> {
        self.held.get(&session).filter(|held| self.due_at(held.device) <= now)?;
        let mut held = self.held.remove(&session)?;
        let (message, bytes) = held.messages.pop_front()?;
        held.bytes -= bytes;
        let (admitted, rest) = self.pay(held.device, message, now);
        if let Some(rest) = rest.map(weighed) {
            held.bytes += rest.1;
            held.messages.push_front(rest);
        }
        if !held.messages.is_empty() {
            self.held.insert(session, held);
        }
        Some(admitted)
    }

    /// Charges for a message, or for its first groups or claims if the device cannot afford them all.
    fn pay(&mut self, device: DeviceId, message: ToServer, now: Moment) -> (ToServer, Option<ToServer>) {
        match message {
            ToServer::Upload(mut upload) => {
                if self.accounts.entry(device).or_default().run.replace(upload.run) != Some(upload.run) {
                    self.authors[0].insert(WriterId::of_run(device, upload.run), device);
                }
                let costs = upload.groups.iter().take(GROUPS_AT_ONCE_MAX).map(|edits| Cost::of_group(edits));
                let paid = self.pay_for_some(device, costs, now);
                let first = upload.first.saturating_add(paid as u64);
                let rest = Upload { run: upload.run, first, groups: upload.groups.split_off(paid) };
                (ToServer::Upload(upload), (!rest.groups.is_empty()).then_some(ToServer::Upload(rest)))
            }
            ToServer::Claims(mut claims) => {
                let rest =
                    claims.split_off(self.pay_for_some(device, claims.iter().map(Cost::of_claim), now));
                (ToServer::Claims(claims), (!rest.is_empty()).then_some(ToServer::Claims(rest)))
            }
            _ => {
                self.charge(device, Cost::of_message(&message), now);
                (message, None)
            }
        }
    }

    /// Charges for a message and its parts, up to the first that takes the device over its budget. Returns how many.
    fn pay_for_some(&mut self, device: DeviceId, parts: impl Iterator<Item = Cost>, now: Moment) -> usize {
        self.charge(device, Cost::MESSAGE, now);
        let mut paid = 0;
        for cost in parts {
            paid += 1;
            if self.charge(device, cost, now) > now {
                break;
            }
        }
        paid
    }

    /// Adds to what a device owes. Returns when it may next be served.
    pub fn charge(&mut self, device: DeviceId, cost: Cost, now: Moment) -> Moment {
        let account = self.accounts.entry(device).or_default();
        let time = cost.time * 1000 / self.time_ms_per_s;
        let bytes = Duration::from_secs_f64(cost.bytes as f64 / self.bytes_per_s as f64);
        account.time_paid_at = (account.time_paid_at.max(now) + time).min(now + DEBT_MAX);
        account.bytes_paid_at = (account.bytes_paid_at.max(now) + bytes).min(now + DEBT_MAX);
        let due_at = account.due_at();
        if due_at > now {
            let was_named = account.slowed >= NAMED_AFTER;
            account.slowed += due_at - account.slowed_until.max(now);
            account.slowed_until = due_at;
            if !was_named && account.slowed >= NAMED_AFTER {
                tracing::warn!(%device, "a device is over its budget, and is being slowed");
            }
        }
        due_at
    }

    /// Charges this server's own devices for what their groups have turned out to cost.
    pub fn surcharge(&mut self, surcharges: &[Surcharge], now: Moment) {
        for surcharge in surcharges {
            if let Some(&device) = self.authors.iter().find_map(|authors| authors.get(&surcharge.writer)) {
                self.charge(device, Cost::of_surcharge(surcharge), now);
            }
        }
    }

    fn due_at(&self, device: DeviceId) -> Moment {
        self.accounts.get(&device).map_or_else(Moment::default, Account::due_at)
    }

    /// The sessions that have messages held, and when each can go on.
    pub fn held(&self) -> impl Iterator<Item = (SessionId, Moment)> {
        self.held.iter().map(|(&session, held)| (session, self.due_at(held.device)))
    }

    pub fn is_holding(&self, session: SessionId) -> bool {
        self.held.contains_key(&session)
    }

    /// Drops a session's held messages. Its device sends them again.
    pub fn close(&mut self, session: SessionId) {
        self.held.remove(&session);
    }

    /// The devices that have been slowed enough to be named, in order.
    pub fn slowed(&self) -> Vec<SlowedDevice> {
        let named = self.accounts.iter().filter(|(_, account)| account.slowed >= NAMED_AFTER);
        let mut slowed: Vec<_> = named
            .map(|(&device, account)| SlowedDevice { device, slowed_ms: account.slowed.as_millis() as u64 })
            .collect();
        slowed.sort_unstable_by_key(|slowed| slowed.device);
        slowed
    }

    pub fn tick(&mut self, now: Moment) {
        if now - self.swept_at >= SWEEP_INTERVAL {
            self.swept_at = now;
            self.authors = [HashMap::default(), std::mem::take(&mut self.authors[0])];
            self.accounts.values_mut().for_each(|account| account.run = None);
            self.accounts.retain(|_, account| now - account.slowed_until < MEMORY);
        }
    }
}

impl Account {
    fn due_at(&self) -> Moment {
        let time = self.time_paid_at.0.saturating_sub(TIME_BURST);
        Moment(time.max(self.bytes_paid_at.0.saturating_sub(BYTES_BURST)))
    }
}

/// A message, and about how much memory it takes.
fn weighed(message: ToServer) -> (ToServer, usize) {
    let bytes = Cost::of_message(&message).bytes + lists_bytes(&message) / 4;
    (message, bytes.max(HELD_MESSAGE_BYTES_MIN))
}

/// What a message's lists take in memory, which can be many times what they took on the wire.
fn lists_bytes(message: &ToServer) -> usize {
    let labels_bytes =
        |want: &Want| if let Want::Seats(labels) = want { size_of_val(&labels[..]) } else { 0 };
    let change_bytes = |(_, change): &(String, StockChange)| match change {
        StockChange::Create(Supply::Seats(map)) | StockChange::Add(Supply::Seats(map)) => {
            (map.0.len() + change.seats()) * size_of::<String>()
        }
        _ => change.seats() * size_of::<String>(),
    };
    match message {
        ToServer::Upload(upload) => upload.groups.iter().map(|edits| size_of_val(&edits[..])).sum(),
        ToServer::Claims(claims) => {
            size_of_val(&claims[..]) + claims.iter().map(|claim| labels_bytes(&claim.want)).sum::<usize>()
        }
        ToServer::Stock(request) => {
            size_of_val(&request.changes[..]) + request.changes.iter().map(change_bytes).sum::<usize>()
        }
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::limits::{GROUP_EDITS_MAX, SEATS_MAX, VALUE_BYTES_MAX};
    use seamline_core::rights::{Claim, ClaimId};
    use seamline_core::{Edit, Op, RunId};

    use super::*;

    const THIEF: (SessionId, DeviceId) = (SessionId(1), DeviceId(1));
    const TILL: (SessionId, DeviceId) = (SessionId(2), DeviceId(2));

    fn upload(groups: usize, edits: usize, value_bytes: usize) -> ToServer {
        let op = Op::Write { replaces: Vec::new(), value: vec![0; value_bytes].into() };
        let edit = Edit { scope: "north".parse().unwrap(), key: "key".into(), op };
        ToServer::Upload(Upload { run: RunId(1), first: 1, groups: vec![vec![edit; edits]; groups] })
    }

    /// When each group of an upload is let in.
    fn drain(budgets: &mut Budgets, message: ToServer, mut now: Moment) -> Vec<Moment> {
        let (mut times, mut next) = (Vec::new(), budgets.admit(THIEF, message, now).unwrap());
        loop {
            if let Some(ToServer::Upload(upload)) = next {
                assert_eq!(upload.first, times.len() as u64 + 1);
                times.extend(upload.groups.iter().map(|_| now));
            }
            let Some((session, due_at)) = budgets.held().next() else { return times };
            now = due_at;
            next = budgets.release(session, now);
        }
    }

    #[test]
    fn dear_groups_go_in_one_at_a_time_and_their_device_is_named() {
        let (mut budgets, start) = (Budgets::new(&Tuning::default()), Moment(Duration::from_secs(5)));
        let times = drain(&mut budgets, upload(80, GROUP_EDITS_MAX, 0), start);
        assert_eq!(times.len(), 80);
        assert!(times[2..].is_sorted_by(|one, next| one < next));
        assert!(budgets.slowed().iter().map(|slowed| slowed.device).eq([THIEF.1]));

        let (now, again) = (times[79], (SessionId(3), THIEF.1));
        assert_eq!(budgets.admit(again, upload(1, 1, 0), now).unwrap(), None);
        assert_eq!(budgets.admit(TILL, upload(16, 5, 200), now).unwrap(), Some(upload(16, 5, 200)));
        budgets.close(again.0);
        let writer = WriterId::of_run(TILL.1, RunId(1));
        budgets.surcharge(&[Surcharge { writer, entries: 0, bytes: 64 << 20 }], now);
        assert_eq!(budgets.slowed().len(), 2);
        budgets.tick(now + MEMORY * 2);
        assert_eq!(budgets.slowed(), []);
    }

    #[test]
    fn bytes_go_in_at_their_rate() {
        let mut budgets = Budgets::new(&Tuning { device_bytes_per_s: 1 << 20, ..Tuning::default() });
        let start = Moment(Duration::from_secs(5));
        let times = drain(&mut budgets, upload(41, 1, VALUE_BYTES_MAX), start);
        assert_eq!((times[40] - start).as_secs(), 4);
    }

    #[test]
    fn dear_claims_go_in_a_few_at_a_time() {
        let (scope, want) = ("north".parse().unwrap(), Want::Seats(vec!["1A".into(); SEATS_MAX]));
        let claim = Claim { id: ClaimId(1), scope, item: "arena".into(), want, extra: 0, for_later: false };
        let admitted = Budgets::new(&Tuning::default()).admit(
            THIEF,
            ToServer::Claims(vec![claim; 30]),
            Moment::default(),
        );
        assert!(matches!(admitted, Ok(Some(ToServer::Claims(claims))) if claims.len() <= 3));
    }

    #[test]
    fn empty_labels_are_held_by_what_they_take_in_memory() {
        let (scope, want) = ("north".parse().unwrap(), Want::Seats(vec![String::new(); 2_000_000]));
        let claim = Claim { id: ClaimId(1), scope, item: "arena".into(), want, extra: 0, for_later: false };
        let mut budgets = Budgets::new(&Tuning::default());
        budgets.charge(THIEF.1, Cost::of_bytes(64 << 20), Moment::default());
        assert!(budgets.admit(THIEF, ToServer::Claims(vec![claim]), Moment::default()).is_err());
    }

    #[test]
    fn what_is_held_is_bounded() {
        let mut budgets = Budgets::new(&Tuning::default());
        assert!(
            (0..100).any(|_| budgets.admit(THIEF, upload(1, 1, VALUE_BYTES_MAX), Moment::default()).is_err())
        );
    }
}
