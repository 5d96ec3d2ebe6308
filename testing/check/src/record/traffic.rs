//! What the judge understands of a device's JSON lines, written from `docs/json-lines.md` alone.
//! Fields that no rule looks at are left out, and so skipped when parsing.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::Line;

/// Unit numbers, as `(first, count)` pairs.
pub type Ranges = Vec<(u64, u64)>;

/// A request's or a watch's id: a number or a string.
pub type RequestId = serde_json::Value;

fn yes() -> bool {
    true
}

#[derive(Debug, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Request {
    Sell(Sell),
    Refund {
        sale: String,
        lines: Option<Vec<String>>,
        places: Option<Vec<u64>>,
    },
    Upgrade {
        sale: String,
        line: Option<String>,
        places: Option<Vec<u64>>,
        to: WantedLine,
        new_line: Option<String>,
    },
    Scan {
        sale: Option<String>,
        code: Option<String>,
        day: Option<String>,
        scan: Option<String>,
        #[serde(default)]
        exit: bool,
    },
    Takings {
        day: String,
        site: Option<String>,
    },
    Note {
        sale: String,
        text: String,
        note: Option<String>,
    },
    WatchGate(Selection),
    WatchOrders(Selection),
    WatchAudit(Selection),
    Unwatch,
    Audit(Selection),
    GateList(Selection),
    Order {
        sale: String,
    },
    Ticket {
        sale: String,
        day: Option<String>,
    },
    Commit {
        #[serde(default)]
        edits: Vec<Edit>,
    },
    Read(RowRead),
    Fetch(RowRead),
    Sync,
    Stock(StockRead),
    Holdings,
    #[serde(other)]
    Other,
}

#[derive(Debug, Deserialize)]
pub struct Sell {
    pub sale: String,
    pub lines: Vec<WantedLine>,
    pub gate_site: Option<String>,
    pub gate_day: Option<String>,
    #[serde(default)]
    pub customer: BTreeMap<String, String>,
    #[serde(default)]
    pub pending: bool,
}

#[derive(Debug, Deserialize)]
pub struct WantedLine {
    pub scope: Option<String>,
    pub item: String,
    pub count: Option<u64>,
    pub seats: Option<Vec<String>>,
    pub together: Option<u64>,
    #[serde(default)]
    pub days: Vec<String>,
    #[serde(default)]
    pub price: i64,
}

impl WantedLine {
    pub fn unit_count(&self) -> u64 {
        self.seats.as_ref().map(|seats| seats.len() as u64).or(self.count).or(self.together).unwrap_or(1)
    }
}

/// The sales that a watch or a read of tickets is about.
#[derive(Clone, Debug, Deserialize)]
pub struct Selection {
    pub site: Option<String>,
    pub day: String,
    pub stall: Option<String>,
    #[serde(default)]
    pub id_prefix: String,
    #[serde(default)]
    pub detached: bool,
    #[serde(default = "yes")]
    pub events: bool,
    #[serde(default = "yes")]
    pub initial: bool,
}

/// An edit of a `commit`. Only additions to counters are judged.
#[derive(Debug, Deserialize)]
pub struct Edit {
    pub scope: Option<String>,
    pub add: Option<String>,
    #[serde(default)]
    pub amount: i64,
}

/// A row of a `fetch`. Only counters have a count.
#[derive(Debug, Deserialize)]
pub struct Row {
    pub key: String,
    pub count: Option<i64>,
}

#[derive(Debug, Deserialize)]
pub struct RowRead {
    pub scope: Option<String>,
    #[serde(default)]
    pub keys: Vec<serde_json::Value>,
    #[serde(default)]
    pub prefixes: Vec<serde_json::Value>,
    #[serde(default)]
    pub digest: bool,
}

#[derive(Debug, Deserialize)]
pub struct StockRead {
    pub scope: Option<String>,
    pub item: Option<String>,
    #[serde(default)]
    pub touched: bool,
}

/// The `ok` of an answer. Which one it is follows from the request.
#[derive(Debug)]
pub enum Answer {
    Written(Written),
    Tickets(Tickets),
    Digest { digest: String },
    Rows(Vec<Row>),
    Stock(Vec<StockReport>),
    Holdings(Holdings),
    Takings(Vec<Sum>),
    Done,
}

/// The answer to any of the five edits or a `commit`, and the body of a `settled` event.
#[derive(Debug, Deserialize)]
pub struct Written {
    pub sale: Option<String>,
    pub outcome: Option<String>,
    pub reason: Option<String>,
    pub group: Option<String>,
    pub total: Option<i64>,
    #[serde(default)]
    pub lines: Vec<LineOrId>,
    pub ended: Option<OneOrMany>,
    pub verdict: Option<String>,
    /// Whom a scan was of. Builds that admit a whole sale at once do not say.
    pub places: Option<Ranges>,
    pub scan: Option<String>,
    pub note: Option<String>,
    /// The line of the code that a scan was of.
    pub line: Option<String>,
    #[serde(default)]
    pub on_trust: bool,
    #[serde(default)]
    pub codes: Vec<Code>,
}

#[derive(Debug, Deserialize)]
pub struct Code {
    pub code: String,
}

#[derive(Debug, Deserialize)]
pub struct Sum {
    pub till: String,
    pub taken: i64,
    pub paid_out: i64,
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
pub enum LineOrId {
    Line(Line),
    Id(String),
}

impl LineOrId {
    /// None in the record of a build from before places.
    pub fn places(&self) -> &[(u64, u64)] {
        if let Self::Line(line) = self { &line.places } else { &[] }
    }

    pub fn id(&self) -> &str {
        match self {
            Self::Line(Line { line, .. }) | Self::Id(line) => line,
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
pub enum OneOrMany {
    Many(Vec<LineOrId>),
    One(LineOrId),
}

impl OneOrMany {
    pub fn as_slice(&self) -> &[LineOrId] {
        match self {
            Self::Many(lines) => lines,
            Self::One(line) => std::slice::from_ref(line),
        }
    }
}

/// The answer to any read of sales, and the body of a `gate`, `orders` or `audit` event.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Tickets {
    pub watch: RequestId,
    pub initial: bool,
    pub pages: u64,
    pub sold: Vec<String>,
    pub pending: Vec<String>,
    pub declined: Vec<String>,
    pub added: Vec<(String, String)>,
    pub ended: Vec<(String, String)>,
    pub ended_places: Vec<(String, String, Ranges)>,
    pub scans: Vec<(String, String)>,
    pub notes: Vec<(String, String)>,
    pub sales: Vec<Parts>,
    pub tickets: Vec<Gate>,
    pub order: Option<Box<Order>>,
    pub ticket: Option<Box<Gate>>,
}

#[derive(Debug, Deserialize)]
pub struct Parts {
    pub sale: String,
    pub order: Option<Order>,
    pub stock: Option<StockBook>,
    pub ledger: Option<Ledger>,
    pub gate: Option<Gate>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Order {
    pub broken: Option<String>,
    pub sale: String,
    pub state: String,
    pub gate_site: String,
    pub gate_day: String,
    pub customer: BTreeMap<String, String>,
    pub notes: BTreeMap<String, String>,
    pub lines: Vec<BookLine>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct StockBook {
    pub broken: Option<String>,
    pub lines: Vec<BookLine>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Ledger {
    pub broken: Option<String>,
    pub balance: i64,
    pub sale: i64,
    pub added: BTreeMap<String, i64>,
    pub ended: BTreeMap<String, i64>,
    /// The sale's own comes first. Builds that credit a line only once, however many tills refund it, list none.
    pub payments: Option<Vec<Payment>>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Payment {
    pub group: String,
    pub amount: i64,
    pub added: BTreeMap<String, i64>,
    pub ended: BTreeMap<String, i64>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Gate {
    pub broken: Option<String>,
    pub sale: String,
    pub listed: Option<bool>,
    pub lines: Vec<BookLine>,
    pub scans: Vec<Scan>,
}

/// A line in any of the books. Each book fills in only its own fields.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct BookLine {
    pub line: String,
    pub replaces: Option<String>,
    pub scope: String,
    pub item: String,
    pub count: u64,
    pub units: Ranges,
    pub seats: Vec<String>,
    pub price: i64,
    pub admits: Option<bool>,
    pub ended: bool,
    pub places: Ranges,
    pub ended_places: Ranges,
}

impl BookLine {
    /// The price of so many of its units.
    pub fn worth(&self, count: u64) -> i128 {
        i128::from(self.price) * i128::from(count)
    }

    /// How many of its units have ended. A build from before places ends all or none.
    pub fn ended_count(&self) -> u64 {
        if self.ended {
            self.count
        } else {
            self.ended_places.iter().map(|&(_, count)| count).fold(0, u64::saturating_add)
        }
    }
}

#[derive(Debug, Deserialize)]
pub struct Scan {
    pub scan: String,
    pub verdict: String,
    pub flagged: bool,
    pub places: Option<Ranges>,
    #[serde(default)]
    pub on_trust: bool,
    #[serde(default)]
    pub unbacked: bool,
    pub line: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct StockReport {
    pub scope: String,
    pub item: String,
    pub stock: u64,
    pub free: u64,
    pub held: u64,
    pub sold: u64,
    #[serde(default)]
    pub free_units: Ranges,
    #[serde(default)]
    pub holders: Vec<HolderUnits>,
    #[serde(default)]
    pub alarms: Vec<HolderUnits>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct HolderUnits {
    pub holder: String,
    pub units: Ranges,
}

#[derive(Debug, Deserialize)]
pub struct Holdings {
    pub rights: Vec<Right>,
}

#[derive(Debug, Deserialize)]
pub struct Right {
    pub scope: String,
    pub item: String,
    pub units: Ranges,
}

#[derive(Debug, Deserialize)]
pub struct Ready {
    #[serde(default)]
    pub name: String,
    pub home: String,
    pub holder: String,
}

/// How a till begins to say that it cannot refund a whole order, of which it lacks a line.
pub const UPGRADE_UNSEEN: &str = "a neighbour has upgraded";

#[derive(Debug, Deserialize)]
pub struct Failure {
    pub code: String,
    #[serde(default)]
    pub message: String,
}
