//! Gates, and the codes and tickets that they deal in, as apps see them.

use std::sync::Arc;

use seamline_core::{Shape, Units};
use seamline_tickets::{self as tickets, BadCode, Direction, Gate, Name, Pass, SaleName, Verdict};

use crate::device::RawDevice;
use crate::error::{Result, invalid, signed, unsigned};
use crate::queries::Collectable;

/// A row can name more places than fit in memory.
const PLACES_LISTED_MAX: usize = 10_000;

/// A device at its home's gates on one day.
#[derive(uniffi::Object)]
pub struct RawGate(Collectable<Gate>);

/// One person's ticket.
#[derive(uniffi::Record)]
pub struct Code {
    /// What to print, as a QR code.
    pub text: String,
    pub line: Name,
    /// The holder's place in the sale.
    pub place: i64,
    pub item: String,
    pub seat: Option<String>,
    pub days: Vec<Name>,
}

/// What a gate says of a genuine ticket.
#[uniffi::remote(Enum)]
pub enum Verdict {
    /// Come in.
    Admitted,
    /// Its holder is inside already.
    Duplicate,
    /// No valid line admits: it was refunded or upgraded, or is a receipt for something else.
    Void,
    /// Its holder has gone out, and may come in again.
    Left,
    /// It is valid, but this gate admits only to other items.
    WrongItem,
}

/// Why a gate does not take a code for a ticket.
#[uniffi::remote(Enum)]
pub enum BadCode {
    Unreadable,
    Altered,
    Foreign,
    WrongSite,
    WrongDay,
    Forbidden,
    Revoked,
    NotSold,
}

/// A scan that is saved.
#[derive(uniffi::Record)]
pub struct Scanned {
    pub verdict: Verdict,
    pub sale: SaleName,
    /// Whom the verdict is about.
    pub places: Vec<i64>,
    /// Whether the gate went by the till's signature, because the sale has not reached it.
    pub on_trust: bool,
    /// For a code, what it admits to.
    pub item: Option<String>,
    pub seat: Option<String>,
    /// The ids of the neighbours whose hints decided the verdict. Empty if the gate's list alone would have given the same.
    pub hinted_by: Vec<String>,
    /// For a duplicate, where and when its holder came in.
    pub entered: Option<Entered>,
}

/// The admission by which someone is inside.
#[derive(uniffi::Record)]
pub struct Entered {
    pub scan: Name,
    /// That gate's name, if it is this one or its hint has come.
    pub gate: Option<String>,
    /// Six characters that stand for that gate.
    pub gate_tag: String,
    /// In milliseconds since 1970, by that gate's clock.
    pub at_ms: i64,
}

/// What a gate makes of a code.
#[derive(uniffi::Enum)]
#[allow(clippy::large_enum_variant, reason = "it is handed over at once, and never stored")]
pub enum Reading {
    /// It is a ticket for this site and day. Only the verdict says whether to let its holder in.
    Genuine { scanned: Scanned },
    /// Nothing was written.
    Bad { reason: BadCode, message: String },
}

/// One line of a ticket.
#[derive(uniffi::Record)]
pub struct Admission {
    pub id: Name,
    /// Whether all of it has been refunded or upgraded away.
    pub ended: bool,
    pub places: Vec<i64>,
    pub ended_places: Vec<i64>,
    pub item: String,
    pub count: i64,
    pub seats: Vec<String>,
    /// Whether it lets its holders in on this day.
    pub admits: bool,
}

/// One showing of a ticket at a gate.
#[derive(uniffi::Record)]
pub struct Scan {
    pub id: Name,
    /// What its gate said at the time.
    pub verdict: Verdict,
    pub places: Vec<i64>,
    /// Whether its holder was inside already. If it was admitted too, the ticket got in twice.
    pub repeats: bool,
    /// Whether staff should look into it: it repeats, or the ticket is void, if only since.
    pub flagged: bool,
    /// Whether it went by a till's signature, and the sale has still not arrived.
    pub unbacked: bool,
}

/// A sale, as the gates of one day see it.
#[derive(uniffi::Record)]
pub struct Ticket {
    pub sale: SaleName,
    /// None if only scans of it have arrived.
    pub lines: Vec<Admission>,
    /// The earliest first.
    pub scans: Vec<Scan>,
    /// The places that have come in.
    pub admitted: Vec<i64>,
    /// Those that have not gone out since.
    pub inside: Vec<i64>,
}

/// Each is the method of that name on `Gate`.
#[uniffi::export(async_runtime = "tokio")]
impl RawGate {
    /// With `items`, it admits only to those.
    #[uniffi::constructor(default(items = None))]
    fn new(device: Arc<RawDevice>, day: Name, items: Option<Vec<String>>) -> Result<Self> {
        if items.as_ref().is_some_and(Vec::is_empty) {
            return Err(invalid("the list of items is empty: leave it out to admit to all"));
        }
        let gate = Gate::new(device.device()?.clone(), day).only(items.unwrap_or_default());
        Ok(Self(Collectable::new(gate, &device)))
    }

    /// Its list's rows, which the device must watch.
    fn shape(&self) -> Result<Shape> {
        Ok(self.0.get()?.list().shape())
    }

    async fn watch_list(&self) -> Result<()> {
        Ok(self.0.get()?.watch_list().await?)
    }

    async fn ticket(&self, sale: SaleName) -> Result<Option<Ticket>> {
        Ok(self.0.get()?.ticket(&sale).await?.map(Into::into))
    }

    async fn scan(&self, code: String, is_exit: bool, id: Name) -> Result<Reading> {
        Ok(match self.0.get()?.scan(&code, direction(is_exit), &id).await? {
            Ok((scanned, Pass { item, seat, .. })) => {
                Reading::Genuine { scanned: Scanned { item: Some(item), seat, ..scanned.into() } }
            }
            Err(reason) => Reading::Bad { reason, message: reason.to_string() },
        })
    }

    async fn scan_sale(
        &self,
        sale: SaleName,
        count: Option<i64>,
        is_exit: bool,
        id: Name,
    ) -> Result<Option<Scanned>> {
        let count = count.map(unsigned).transpose()?;
        Ok(self.0.get()?.scan_sale(&sale, count, direction(is_exit), &id).await?.map(Into::into))
    }
}

pub(crate) fn places(places: &Units) -> Vec<i64> {
    places.iter().take(PLACES_LISTED_MAX).map(signed).collect()
}

fn direction(is_exit: bool) -> Direction {
    if is_exit { Direction::Out } else { Direction::In }
}

impl From<tickets::Code> for Code {
    fn from(tickets::Code { text, pass: Pass { line, place, item, seat, days, .. } }: tickets::Code) -> Self {
        Self { text, line, place: signed(place), item, seat, days }
    }
}

impl From<tickets::Scanned> for Scanned {
    fn from(
        tickets::Scanned { sale, verdict, places: whom, on_trust, hinted_by, entered, .. }: tickets::Scanned,
    ) -> Self {
        let hinted_by = hinted_by.iter().map(ToString::to_string).collect();
        let entered = entered.map(|tickets::Entered { scan, gate, gate_tag, clock_ms }| Entered {
            scan,
            gate,
            gate_tag,
            at_ms: signed(clock_ms),
        });
        Self { verdict, sale, places: places(&whom), on_trust, item: None, seat: None, hinted_by, entered }
    }
}

impl From<tickets::Ticket> for Ticket {
    fn from(ticket: tickets::Ticket) -> Self {
        let line = |line: tickets::Line<tickets::Admission>| Admission {
            id: line.id,
            ended: line.ended,
            places: places(&line.places),
            ended_places: places(&line.ended_places),
            item: line.detail.item,
            count: signed(line.detail.count),
            seats: line.detail.seats,
            admits: line.detail.admits,
        };
        let scan = |tickets::Scan { id, verdict, places: whom, repeats, flagged, unbacked, .. }| Scan {
            id,
            verdict,
            places: places(&whom),
            repeats,
            flagged,
            unbacked,
        };
        Self {
            admitted: places(&ticket.admitted()),
            inside: places(&ticket.inside()),
            sale: ticket.sale,
            lines: ticket.lines.into_iter().map(line).collect(),
            scans: ticket.scans.into_iter().map(scan).collect(),
        }
    }
}
