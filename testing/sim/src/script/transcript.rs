//! What was said, in words. A trace has only the messages that its script asks for, and no times.

use std::collections::BTreeMap;
use std::fmt;

use seamline_core::protocol::{Cut, KeyedRow, ToDevice, ToServer};
use seamline_core::rights::{Claim, Right, TopUp, Want};
use seamline_core::{DeviceId, Dot, Edit, Op, Units, WriterId, key};

use super::network::{Fate, Node};

/// One message. The first word of its text is its kind.
pub(super) struct Said {
    from: Node,
    to: Node,
    text: String,
    pub fate: Fate,
}

/// Selects messages, as `[FROM] [-> TO] [KIND [WORD...]]`. The words may be anywhere in the text.
#[derive(Clone)]
pub(super) struct Pattern {
    source: String,
    from: Option<String>,
    to: Option<String>,
    words: Vec<String>,
}

#[derive(Default)]
pub(super) struct Transcript {
    /// The messages that the trace shows.
    pub shown: Vec<Pattern>,
    /// All messages since the block began, shown or not.
    said: Vec<Said>,
    lines: Vec<Line>,
    /// Short names for lanes, writers and holders.
    names: BTreeMap<String, String>,
}

enum Line {
    Message { from: Node, to: Vec<Node>, text: String },
    Note(String),
}

impl Pattern {
    pub fn new(source: &str) -> Self {
        let (from, rest) =
            source.split_once("->").map_or((None, source), |(from, rest)| (Some(from.trim()), rest));
        let mut words = rest.split_whitespace().map(str::to_owned);
        let to = from.and_then(|_| words.next());
        let from = from.map(str::to_owned);
        Self { source: source.to_owned(), from, to, words: words.collect() }
    }

    pub fn matches(&self, said: &Said) -> bool {
        let is = |name: &Option<String>, node: &Node| {
            name.as_ref().is_none_or(|name| name == "*" || *name == node.to_string())
        };
        self.words.first().is_none_or(|kind| said.text.split(' ').next() == Some(kind))
            && self.words.iter().all(|word| said.text.contains(word))
            && is(&self.from, &said.from)
            && is(&self.to, &said.to)
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.source)
    }
}

impl Transcript {
    /// Calls an id by a name from now on. An owner's later ids get a prime each: `till`, `till'`.
    pub fn name(&mut self, id: impl ToString, name: &str, earlier_ids: usize) {
        self.names.entry(id.to_string()).or_insert_with(|| format!("{name}{}", "'".repeat(earlier_ids)));
    }

    pub fn phrase(&self, from: Node, to: Node, text: &str) -> Said {
        let mut text = text.to_owned();
        for (id, name) in &self.names {
            if text.contains(id) {
                text = text.replace(id, name);
            }
        }
        Said { from, to, text, fate: Fate::Arrives }
    }

    pub fn say(&mut self, from: Node, to: Node, text: &str) {
        self.record(self.phrase(from, to, text));
    }

    /// A repeat within one block is left out, since how often something is retried is a matter of timing.
    pub fn record(&mut self, said: Said) {
        if self.shown.iter().any(|pattern| pattern.matches(&said)) {
            let text = match said.fate {
                Fate::Arrives => said.text.clone(),
                Fate::Lost => format!("{}  (LOST)", said.text),
                Fate::Delayed => format!("{}  (DELAYED)", said.text),
            };
            let is_repeat =
                self.lines.iter().any(|line| line.receivers(&said.from, &text).contains(&said.to));
            match self.lines.last_mut() {
                _ if is_repeat => {}
                Some(Line::Message { from, to, text: last }) if *from == said.from && *last == text => {
                    to.push(said.to.clone());
                    to.sort();
                }
                _ => self.lines.push(Line::Message {
                    from: said.from.clone(),
                    to: vec![said.to.clone()],
                    text,
                }),
            }
        }
        self.said.push(said);
    }

    /// Adds what an app was told.
    pub fn note(&mut self, device: &str, text: impl fmt::Display) {
        self.lines.push(Line::Note(format!("{device}: {text}")));
    }

    pub fn has(&self, pattern: &Pattern) -> bool {
        self.said.iter().any(|said| pattern.matches(said))
    }

    /// The trace of the block that has ended.
    pub fn take_block(&mut self) -> String {
        self.said.clear();
        self.lines.drain(..).map(|line| format!("{line}\n")).collect()
    }
}

impl Line {
    fn receivers(&self, sender: &Node, message: &str) -> &[Node] {
        match self {
            Self::Message { from, to, text } if from == sender && text == message => to,
            _ => &[],
        }
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Message { from, to, text } => {
                write!(f, "{:<17} {text}", format!("{from} -> {}", join(to.iter().map(Node::to_string), " ")))
            }
            Self::Note(text) => f.write_str(text),
        }
    }
}

/// One line for each group of an upload, and one for any other message.
pub(super) fn describe_to_server(message: &ToServer, device: DeviceId) -> Vec<String> {
    let text = match message {
        ToServer::Hello(hello) => match &hello.shown {
            Some(bookmark) => format!("hello after cut {}", bookmark.position),
            None => "hello".to_owned(),
        },
        ToServer::Upload(upload) => {
            let writer = WriterId::of_run(device, upload.run);
            let describe = |(sequence, edits): (u64, &Vec<Edit>)| {
                format!(
                    "upload {} {}",
                    Dot { writer, sequence },
                    join(edits.iter().filter_map(describe_edit), ", ")
                )
            };
            return (upload.first..).zip(&upload.groups).map(describe).collect();
        }
        ToServer::Claims(claims) => format!("claim {}", join(claims.iter().map(describe_claim), ", ")),
        ToServer::TopUps(top_ups) => format!("top-up {}", join(top_ups.iter().map(describe_top_up), ", ")),
        ToServer::Read(_, read) => format!("read {}@{}", read.keys.join(" "), read.scope),
        other => kind_of(other),
    };
    vec![text]
}

pub(super) fn describe_to_device(message: &ToDevice) -> String {
    match message {
        ToDevice::Receipt(dot) => format!("receipt {dot}"),
        ToDevice::Credit(groups) => format!("credit {groups}"),
        ToDevice::Cut(cut) => describe_cut(cut),
        ToDevice::Stage(stage) => format!("stage {}", join(stage.rows.iter().map(describe_row), ", ")),
        ToDevice::Read(_, Ok(page)) => format!("page {}", join(page.rows.iter().map(describe_row), ", ")),
        ToDevice::Refused(refusals) => {
            format!("refuse {}", join(refusals.iter().map(|(_, refusal)| refusal.to_string()), ", "))
        }
        ToDevice::OfferAgain(shortages) => {
            let names =
                shortages.iter().map(|short| short.seat.clone().unwrap_or_else(|| short.item.clone()));
            format!("offer-again {}", join(names, ", "))
        }
        ToDevice::Trims(trims) => {
            format!("trim {}", join(trims.iter().map(|trim| format!("{} to {}", trim.item, trim.keep)), ", "))
        }
        ToDevice::Goodbye(reason) => format!("goodbye {reason}"),
        ToDevice::StartOver(_) => "start over".into(),
        ToDevice::Lead(server) => format!("lead is s{server}"),
        other => kind_of(other),
    }
}

/// `#3`, or `#0-4 #7`
pub(super) fn describe_units(units: &Units) -> String {
    let ranges = units.ranges().map(|range| match range.end - range.start {
        1 => format!("#{}", range.start),
        _ => format!("#{}-{}", range.start, range.end - 1),
    });
    if units.is_empty() { "none".to_owned() } else { join(ranges, " ") }
}

/// The name of a message's variant, so that a new kind needs no code here.
fn kind_of(message: &impl fmt::Debug) -> String {
    format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect::<String>().to_lowercase()
}

fn describe_cut(cut: &Cut) -> String {
    let rows = cut.shapes.iter().flat_map(|(_, rows)| rows).map(describe_row);
    match join(rows, ", ") {
        rows if rows.is_empty() => format!("empty-cut {}", cut.bookmark.position),
        rows => format!("cut {} {rows}", cut.bookmark.position),
    }
}

fn describe_row(row: &KeyedRow) -> String {
    let (key, row) = &**row;
    if let Some((right, left)) = Right::from_row(row) {
        let state = match (right.recalled, right.firm) {
            (true, _) => "RECALLED right",
            (_, true) => "firm right",
            _ => "right",
        };
        let units = if right.seats.is_empty() {
            describe_units(&right.units)
        } else {
            join(right.seats.iter().map(|(label, _)| label.clone()), " ")
        };
        let lender = right.grant.lender;
        return format!("{state} to {} {units} from {lender} ({} left)", right.grant.item, left.len());
    }
    match (key::is_system(key), row.is_empty()) {
        (true, true) => "a right is retired".to_owned(),
        (false, true) => format!("{key} is gone"),
        _ if row.count != 0 => format!("{key} = {}", row.count),
        _ => key.clone(),
    }
}

fn describe_edit(edit: &Edit) -> Option<String> {
    let key = &edit.key;
    match &edit.op {
        Op::Spend(units, _) => Some(format!("spend {}", describe_units(units))),
        Op::HandBack(units) => Some(format!("hand back {}", describe_units(units))),
        _ if key.starts_with(seamline_core::rights::REFUND_PREFIX) => Some("refund".to_owned()),
        _ if key::is_system(key) => None,
        Op::Remove { .. } => Some(format!("remove {key}")),
        Op::Add(amount) => Some(format!("add {amount} to {key}")),
        _ => Some(format!("put {key}")),
    }
}

fn describe_claim(claim: &Claim) -> String {
    let want = match &claim.want {
        Want::Seats(labels) => format!("{} {}", claim.item, labels.join(" ")),
        want => format!("{} {}", want.count(), claim.item),
    };
    if claim.for_later { format!("{want} to hold") } else { want }
}

fn describe_top_up(TopUp { item, demand, stock, .. }: &TopUp) -> String {
    format!("{item} (has {stock} of {}, sells {} an hour)", demand.want, demand.units_per_hour)
}

fn join(parts: impl Iterator<Item = String>, separator: &str) -> String {
    parts.collect::<Vec<_>>().join(separator)
}
