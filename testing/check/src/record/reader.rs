//! Reads a record as a stream, pairing each request with its answer.
//!
//! Files are parsed side by side, and taken from in turn, so the order of entries depends only on the record.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{channel, sync_channel};

use foldhash::HashMap;
use serde::Deserialize;
use serde::de::Error as _;
use serde_json::from_str;
use serde_json::value::RawValue;

use super::traffic::{
    Answer, Failure, Ready, Request, RequestId, Row, Selection, StockReport, Sum, Tickets, Written,
};
use super::{DeviceNumber, FORMAT, FaultKind, Remark};

const FILES_AT_ONCE: usize = 16;
const BATCH_BYTES: usize = 256 * 1024;
const BATCHES_AHEAD: usize = 4;

/// Why a record could not be judged.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read to its end.
    #[error("cannot read {path}: {source}; if its recorder was stopped early, record the run again")]
    Unreadable {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
    /// A line is not in the format.
    #[error("{path}, line {line}: {source}; testing/check/README.md has the format")]
    Malformed {
        /// The file.
        path: PathBuf,
        /// The line's number, from 1.
        line: u32,
        /// What is wrong with it.
        source: serde_json::Error,
    },
    /// The folder has nothing to judge.
    #[error("{0} has no .jsonl or .jsonl.zst file; name the folder that the run recorded into")]
    Empty(PathBuf),
}

/// When something was recorded, on the record's clock, and where to find it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment {
    pub at_us: i64,
    pub file: u32,
    pub line: u32,
}

pub enum Entry {
    Remark(Moment, Remark),
    Traffic(DeviceNumber, Moment, Traffic),
}

pub enum Traffic {
    Ready(Ready),
    Connection(Option<u64>),
    Received(String),
    Settled(Box<Written>),
    /// A watch was asked for. This is told apart from its [`Exchange`] as events precede the answer.
    Watching(RequestId, WatchKind, Selection),
    Shown(Box<Tickets>),
    /// Its moment is that of the request.
    Exchange(Box<Exchange>),
    StrayAnswer,
}

#[derive(Clone, Copy)]
pub enum WatchKind {
    Gate,
    Orders,
    Audit,
}

pub struct Exchange {
    pub id: RequestId,
    pub request: Request,
    /// `None` if the process or the record ended first.
    pub reply: Option<(Moment, Result<Answer, Failure>)>,
}

/// The files of the record at `path`, in the order that numbers them in a [`Moment`].
pub fn files(path: &Path) -> Result<Vec<PathBuf>, Error> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let listing = fs::read_dir(path).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut files: Vec<PathBuf> =
        listing.map_err(|source| Error::Unreadable { path: path.into(), source })?;
    files.retain(|file| {
        file.to_str().is_some_and(|name| name.ends_with(".jsonl") || name.ends_with(".jsonl.zst"))
    });
    files.sort();
    if files.is_empty() { Err(Error::Empty(path.into())) } else { Ok(files) }
}

type Batch = Result<Vec<Entry>, Error>;

/// Hands every entry of `files` to `take`. Those of one file keep their order.
pub fn read(files: &[PathBuf], mut take: impl FnMut(&Entry)) -> Result<(), Error> {
    std::thread::scope(|threads| {
        let mut waiting = (0..).zip(files);
        let mut open = VecDeque::new();
        loop {
            for (file, path) in waiting.by_ref().take(FILES_AT_ONCE - open.len()) {
                let (sender, batches) = sync_channel::<Batch>(BATCHES_AHEAD);
                // Batches go back to be freed by the thread that made them. Freeing them here took this
                // thread, which sets the pace, longer than all its other work.
                let (give_back, spent) = channel::<Vec<Entry>>();
                threads.spawn(move || {
                    let mut deliver = |batch| {
                        spent.try_iter().for_each(drop);
                        sender.send(batch).is_ok()
                    };
                    if let Err(error) = read_file(path, file, &mut deliver) {
                        deliver(Err(error));
                    }
                });
                open.push_back((batches, give_back));
            }
            let Some((batches, give_back)) = open.pop_front() else { return Ok(()) };
            if let Ok(batch) = batches.recv() {
                let batch = batch?;
                batch.iter().for_each(&mut take);
                give_back.send(batch).ok();
                open.push_back((batches, give_back));
            }
        }
    })
}

/// Stops early if `deliver` says that nobody is listening, as happens once another file has failed.
fn read_file(path: &Path, file: u32, deliver: &mut impl FnMut(Batch) -> bool) -> Result<(), Error> {
    let unreadable = |source| Error::Unreadable { path: path.into(), source };
    let raw = File::open(path).map_err(unreadable)?;
    let mut input: Box<dyn BufRead> = if path.extension().is_some_and(|extension| extension == "zst") {
        Box::new(BufReader::with_capacity(BATCH_BYTES, zstd::Decoder::new(raw).map_err(unreadable)?))
    } else {
        Box::new(BufReader::with_capacity(BATCH_BYTES, raw))
    };
    let mut parser = Parser { file, ..Parser::default() };
    let (mut text, mut batch_bytes) = (String::new(), 0);
    while input.read_line(&mut text).map_err(unreadable)? > 0 {
        parser.line += 1;
        parser.parse(&text).map_err(|source| Error::Malformed {
            path: path.into(),
            line: parser.line,
            source,
        })?;
        batch_bytes += text.len();
        text.clear();
        if batch_bytes >= BATCH_BYTES {
            batch_bytes = 0;
            if !deliver(Ok(std::mem::take(&mut parser.entries))) {
                return Ok(());
            }
        }
    }
    while let Some(&device) = parser.open.keys().next() {
        parser.abandon_requests(device);
    }
    deliver(Ok(parser.entries));
    Ok(())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Envelope<'a> {
    at_us: i64,
    device: Option<DeviceNumber>,
    #[serde(borrow)]
    sent: Option<&'a RawValue>,
    #[serde(borrow)]
    got: Option<&'a RawValue>,
    remark: Option<Remark>,
}

/// The fields that say what kind of line this is, and the whole of the smallest events.
#[derive(Deserialize)]
struct Head<'a> {
    #[serde(default)]
    id: RequestId,
    event: Option<&'a str>,
    #[serde(borrow)]
    ok: Option<&'a RawValue>,
    error: Option<Failure>,
    group: Option<String>,
    server: Option<u64>,
}

#[derive(Default)]
struct Parser {
    file: u32,
    line: u32,
    /// Known once the header is read.
    offset_us: Option<i64>,
    open: BTreeMap<DeviceNumber, HashMap<RequestId, (Moment, Request)>>,
    entries: Vec<Entry>,
}

impl Parser {
    fn parse(&mut self, text: &str) -> serde_json::Result<()> {
        let envelope: Envelope = from_str(text)?;
        if let Some(Remark::Header { format, clock }) = envelope.remark {
            if format != FORMAT {
                return Err(serde_json::Error::custom(format!("this is format {format}, not {FORMAT}")));
            }
            self.offset_us = Some(clock.offset_us);
        }
        let offset_us =
            self.offset_us.ok_or_else(|| serde_json::Error::custom("a header must come first"))?;
        let moment =
            Moment { at_us: envelope.at_us.saturating_add(offset_us), file: self.file, line: self.line };
        match envelope {
            Envelope { remark: Some(mut remark), .. } => {
                if let Remark::Fault { kind: FaultKind::Rollback { as_of_us }, .. } = &mut remark {
                    *as_of_us = as_of_us.saturating_add(offset_us);
                }
                self.entries.push(Entry::Remark(moment, remark));
                Ok(())
            }
            Envelope { device: Some(device), sent: Some(line), .. } => self.sent(device, moment, line.get()),
            Envelope { device: Some(device), got: Some(line), .. } => self.got(device, moment, line.get()),
            _ => Err(serde_json::Error::custom("expected `remark`, or `device` with `sent` or `got`")),
        }
    }

    fn sent(&mut self, device: DeviceNumber, moment: Moment, text: &str) -> serde_json::Result<()> {
        let (Head { id, .. }, request) = (from_str(text)?, from_str(text)?);
        let watch = match &request {
            Request::WatchGate(selection) => Some((WatchKind::Gate, selection)),
            Request::WatchOrders(selection) => Some((WatchKind::Orders, selection)),
            Request::WatchAudit(selection) => Some((WatchKind::Audit, selection)),
            _ => None,
        };
        if let Some((kind, selection)) = watch {
            self.entries.push(Entry::Traffic(
                device,
                moment,
                Traffic::Watching(id.clone(), kind, selection.clone()),
            ));
        }
        if let Some((sent, request)) =
            self.open.entry(device).or_default().insert(id.clone(), (moment, request))
        {
            self.push_exchange(device, sent, Exchange { id, request, reply: None });
        }
        Ok(())
    }

    fn got(&mut self, device: DeviceNumber, moment: Moment, text: &str) -> serde_json::Result<()> {
        let head: Head = from_str(text)?;
        let traffic = match head.event {
            None => return self.answer(device, moment, head),
            Some("ready") => {
                self.abandon_requests(device);
                Traffic::Ready(from_str(text)?)
            }
            Some("connection") => Traffic::Connection(head.server),
            Some("received") => {
                Traffic::Received(head.group.ok_or_else(|| serde_json::Error::missing_field("group"))?)
            }
            Some("settled") => Traffic::Settled(from_str(text)?),
            Some("gate" | "orders" | "audit") => Traffic::Shown(from_str(text)?),
            Some(_) => return Ok(()),
        };
        self.entries.push(Entry::Traffic(device, moment, traffic));
        Ok(())
    }

    fn answer(&mut self, device: DeviceNumber, moment: Moment, head: Head) -> serde_json::Result<()> {
        let Some((sent, request)) = self.open.get_mut(&device).and_then(|open| open.remove(&head.id)) else {
            self.entries.push(Entry::Traffic(device, moment, Traffic::StrayAnswer));
            return Ok(());
        };
        let reply = match (head.ok, head.error) {
            (Some(ok), _) => Ok(parse_answer(&request, ok.get())?),
            (None, Some(failure)) => Err(failure),
            (None, None) => return Err(serde_json::Error::missing_field("ok")),
        };
        self.push_exchange(device, sent, Exchange { id: head.id, request, reply: Some((moment, reply)) });
        Ok(())
    }

    fn abandon_requests(&mut self, device: DeviceNumber) {
        let mut abandoned: Vec<_> = self.open.remove(&device).into_iter().flatten().collect();
        abandoned.sort_by_key(|(_, (sent, _))| *sent);
        for (id, (sent, request)) in abandoned {
            self.push_exchange(device, sent, Exchange { id, request, reply: None });
        }
    }

    fn push_exchange(&mut self, device: DeviceNumber, sent: Moment, exchange: Exchange) {
        self.entries.push(Entry::Traffic(device, sent, Traffic::Exchange(Box::new(exchange))));
    }
}

fn parse_answer(request: &Request, ok: &str) -> serde_json::Result<Answer> {
    #[derive(Deserialize)]
    struct Stock {
        items: Vec<StockReport>,
    }
    #[derive(Deserialize)]
    struct Rows {
        rows: Vec<Row>,
    }
    #[derive(Deserialize)]
    struct Takings {
        takings: Vec<Sum>,
    }
    Ok(match request {
        Request::Sell(_)
        | Request::Commit { .. }
        | Request::Refund { .. }
        | Request::Upgrade { .. }
        | Request::Scan { .. }
        | Request::Note { .. } => Answer::Written(from_str(ok)?),
        Request::Audit(_) | Request::GateList(_) | Request::Order { .. } | Request::Ticket { .. } => {
            Answer::Tickets(from_str(ok)?)
        }
        Request::Read(read) | Request::Fetch(read) if read.digest => {
            let ok: serde_json::Value = from_str(ok)?;
            Answer::Digest { digest: format!("{} rows with digest {}", ok["count"], ok["digest"]) }
        }
        Request::Fetch(_) => Answer::Rows(from_str::<Rows>(ok)?.rows),
        Request::Stock(_) => Answer::Stock(from_str::<Stock>(ok)?.items),
        Request::Takings { .. } => Answer::Takings(from_str::<Takings>(ok)?.takings),
        Request::Holdings => Answer::Holdings(from_str(ok)?),
        _ => Answer::Done,
    })
}
