//! What a device's message is taken to cost.
//!
//! Costs are counted and not timed. So the simulator replays them, a busy machine blames no device, and a group can be
//! charged for its merge before it enters a lane. `journal/decisions/device-budgets.md` says how the prices were set.

use std::ops::Add;
use std::time::Duration;

use crate::sessions::ERASURES_PAGE_BYTES;
use derive_more::Add;
use seamline_core::limits::VALUE_BYTES_MAX;
use seamline_core::protocol::ToServer;
use seamline_core::rights::{Claim, TopUp, Want};
use seamline_core::summary::ANSWER_BYTES;
use seamline_core::{Edit, Op, codec};
use seamline_store::Surcharge;

/// To copy, hash, compress or decode one.
const BYTE_NS: usize = 8;
/// To look up a key, and perhaps write it: an edit, a dot, a run's mark, a claim or a key to read.
const LOOKUP_NS: usize = 4_000;
/// To begin a scan, for a prefix to read, or for the loans of an item that a top-up names.
const SCAN_NS: usize = 20_000;
/// To start or stop following a shape.
const SHAPE_NS: usize = 100_000;
/// To add the largest report of timings to each of the charts.
const TIMINGS_NS: usize = 40_000;
/// To sample a site's directory, or to take one revocation from a device.
const CHECK_IN_NS: usize = 100_000;
/// To find one seat by its label.
const SEAT_NS: usize = 400;
/// To search a seat map for seats side by side.
const TOGETHER_NS: usize = 50_000;
/// To try one party after one subset of the others, in each of the searches that a claim may take.
const SEARCH_STEP_NS: usize = 100;
/// To decide a top-up or a claim, and merge the grant. The seam's leader limits what one device can
/// make it do, so this counts against the server's credit, and not the device's budget.
pub(super) const DECISION: Duration = Duration::from_micros(100);

/// The bytes that a server must keep or send for something, and the time that it takes.
#[derive(Debug, Clone, Copy, Default, Add)]
pub(crate) struct Cost {
    pub bytes: usize,
    pub time: Duration,
}

impl Cost {
    /// Of any message, however empty.
    pub const MESSAGE: Self = Self { bytes: 0, time: Duration::from_micros(2) };
    /// Of a group that has not been seen.
    pub const USUAL_GROUP: Self = Self { bytes: 0, time: Duration::from_micros(40) };

    /// What a message of this cost takes of the credit.
    pub fn price(self, message: &ToServer) -> Duration {
        let restockings = match message {
            ToServer::Claims(claims) => claims.iter().filter(|claim| claim.is_pending).count(),
            ToServer::TopUps(top_ups) => top_ups.len(),
            _ => 0,
        };
        self.time + DECISION * restockings as u32
    }

    pub fn price_of_claim(claim: &Claim) -> Duration {
        Self::of_claim(claim).time + DECISION * u32::from(claim.is_pending)
    }

    pub fn price_of_top_up(top_up: &TopUp) -> Duration {
        Self::of_top_up(top_up).time + DECISION
    }

    /// Of as much as can be told from the message alone, apart from an upload's groups.
    pub fn of_message_without_groups(message: &ToServer) -> Self {
        let content = match message {
            ToServer::Hello(hello) => {
                Self::of_time(hello.runs.len() * LOOKUP_NS + (hello.shapes.len() + 1) * SHAPE_NS)
                    + Self::of_bytes(codec::encoded_len(hello))
            }
            ToServer::Watch(..) | ToServer::Unwatch(_) | ToServer::Canvass => Self::of_time(SHAPE_NS),
            ToServer::Read(_, read) | ToServer::ReadHeld(_, read, _) => {
                Self::of_time(read.keys.len() * LOOKUP_NS + read.prefixes.len() * SCAN_NS)
                    + Self::of_bytes(codec::encoded_len(read))
            }
            ToServer::Claims(claims) => claims.iter().map(Self::of_claim).fold(Self::default(), Add::add),
            ToServer::TopUps(top_ups) => top_ups.iter().map(Self::of_top_up).fold(Self::default(), Add::add),
            ToServer::Stock(request) => {
                let time = request.changes.iter().map(|(_, change)| LOOKUP_NS + change.seats() * SEAT_NS);
                Self::of_time(time.sum()) + Self::of_bytes(codec::encoded_len(request))
            }
            // Another thread reads the rows, and gives devices turns. It is the answer that takes the store's time.
            ToServer::Summarize(..) => Self::of_time(SCAN_NS) + Self::of_bytes(ANSWER_BYTES / 4),
            ToServer::ReadSettlement(_, key) => Self::of_time(LOOKUP_NS) + Self::of_bytes(key.len()),
            ToServer::AskForSeals(keys) => Self::of_time(keys.len() * LOOKUP_NS),
            ToServer::ReadErasures(_, runs, _) => {
                Self::of_time(runs.len() * SCAN_NS) + Self::of_bytes(ERASURES_PAGE_BYTES)
            }
            ToServer::Scrub(_, scrub) => {
                Self::of_group(&scrub.edits) + Self::of_bytes(codec::encoded_len(scrub))
            }
            ToServer::Lost(lost) => Self::of_bytes(codec::encoded_len(lost)),
            ToServer::Report(report) => Self::of_bytes(codec::encoded_len(report)),
            ToServer::Past(_) | ToServer::IsBackedUp(_) | ToServer::Delivered(_) => Self::of_time(LOOKUP_NS),
            ToServer::CheckIn(check_in) => Self::of_time((1 + check_in.revocations.len()) * CHECK_IN_NS),
            ToServer::AskLease(ask) => Self::of_time(LOOKUP_NS + ask.shortages.len() * SEAT_NS),
            ToServer::Timings(_) => Self::of_time(TIMINGS_NS),
            ToServer::Upload(_)
            | ToServer::Applied(_)
            | ToServer::Heartbeat
            | ToServer::Ping
            | ToServer::Cancel(..)
            | ToServer::LeasesEnded(_)
            | ToServer::Piece(_)
            | ToServer::Consult(..)
            | ToServer::HearAll(..)
            | ToServer::HearAllOrFail(..)
            | ToServer::Backlog(_)
            | ToServer::Clock(_)
            | ToServer::MoreRuns
            | ToServer::Insist => Self::default(),
        };
        content + Self::MESSAGE
    }

    pub fn of_group(edits: &[Edit]) -> Self {
        let (mut lookups, mut bytes) = (1, 0);
        for edit in edits {
            lookups += 1 + edit.replaces().len();
            lookups += usize::from(matches!(edit.op, Op::Erase(..))) * VALUE_BYTES_MAX * BYTE_NS / LOOKUP_NS;
            bytes += edit.key.len() + size_of_val(edit.replaces());
            bytes += match &edit.op {
                Op::Write { value, .. } => value.len(),
                Op::Add(_) | Op::Remove { .. } => 0,
                other => codec::encoded_len(other),
            };
        }
        Self::of_time(lookups * LOOKUP_NS) + Self::of_bytes(bytes)
    }

    fn of_claim(claim: &Claim) -> Self {
        let nanoseconds = match &claim.want {
            Want::Count(_) => LOOKUP_NS,
            Want::Seats(labels) => LOOKUP_NS + labels.len() * SEAT_NS,
            Want::Together(_) => TOGETHER_NS,
            Want::Parties(parties) => {
                parties.sizes.len() * TOGETHER_NS
                    + parties.own.len() * SEAT_NS
                    + parties.search_steps() * SEARCH_STEP_NS
            }
        };
        Self::of_time(nanoseconds) + Self::of_bytes(codec::encoded_len(claim))
    }

    fn of_top_up(top_up: &TopUp) -> Self {
        Self::of_time(SCAN_NS) + Self::of_bytes(codec::encoded_len(top_up))
    }

    pub fn of_surcharge(surcharge: &Surcharge) -> Self {
        Self::of_time(surcharge.entries * LOOKUP_NS) + Self::of_bytes(surcharge.bytes)
    }

    /// Of keeping or sending so many bytes.
    pub fn of_bytes(bytes: usize) -> Self {
        Self { bytes, ..Self::of_reading(bytes) }
    }

    /// Of reading so much of the state, by its [meter](seamline_store::State::meter).
    pub fn of_reading(bytes: usize) -> Self {
        Self::of_time(bytes * BYTE_NS)
    }

    fn of_time(nanoseconds: usize) -> Self {
        Self { bytes: 0, time: Duration::from_nanos(nanoseconds as u64) }
    }
}
