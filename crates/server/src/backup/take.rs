//! The operator's part in a backup: one connection for each scope, to one of its hosts.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use seamline_core::{Position, Scope, ServerId, Topology, codec};
use seamline_link::{Dialer, Receiver, Sender};
use tokio::time::{sleep, timeout};

use super::file::{BackupError, Label, Piece, Writer};
use super::{Answer, Ask, BackupAnswer, BackupRequest};
use crate::Overview;
use crate::lanes::Frontier;
use crate::net::{OperatorAnswer, OperatorCall};
use crate::state::Digest;

/// Less than a server waits on an idle connection, so that one slow host is named before the others hang up.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

type Result<T> = std::result::Result<T, BackupError>;

struct Line {
    server: ServerId,
    calls: Sender<OperatorCall>,
    answers: Receiver<OperatorAnswer>,
}

/// A snapshot that a server holds for this backup.
struct Source {
    line: Line,
    scope: Scope,
    at: Position,
    frontier: Frontier,
    digest: Digest,
    topology: Topology,
    /// Where the next page starts. None after the last.
    through: Option<Bytes>,
}

/// Writes a backup of a running cluster to `path`. `dialer` must be an operator's.
pub async fn take_backup(
    dialer: &Dialer,
    overview: &Overview,
    path: &Path,
    bytes_per_s: u64,
) -> Result<Label> {
    let topology = &overview.placement.topology;
    let (nothing, sites) = (Frontier::default(), topology.scopes.keys().filter(|&&it| it != topology.root));
    let mut sources =
        try_join_all(sites.map(|&scope| Source::open(dialer, overview, scope, &nothing))).await?;
    let all: Frontier = sources.iter().flat_map(|source| source.frontier.positions()).collect();
    let mut root = Source::open(dialer, overview, topology.root, &all).await?;
    if !root.topology.scopes.keys().eq(topology.scopes.keys()) {
        return Err(root.line.failed("a scope was added meanwhile"));
    }
    // These come first, and are kept in memory, because the log will be pruned. They are a moment's worth.
    let mut tail = Vec::new();
    for source in &sources {
        tail.extend(root.line.groups(source.scope, source.frontier.clone()).await?);
    }
    let (cut, topology) = (root.at, root.topology.clone());
    sources.push(root);
    let digests: BTreeMap<_, _> = sources.iter().map(|source| (source.scope, source.digest)).collect();
    let label = Label { cut, topology, digests };

    let mut writer = Writer::create(path, &label)?;
    while !sources.is_empty() {
        let pages = try_join_all(sources.iter_mut().map(Source::next_page)).await?;
        pages.iter().try_for_each(|page| writer.write(page))?;
        sources.retain(|source| source.through.is_some());
        let largest_bytes = pages.iter().map(codec::encoded_len).max().unwrap_or(0);
        sleep(Duration::from_secs_f64(largest_bytes as f64 / bytes_per_s as f64)).await;
    }
    tail.iter().try_for_each(|piece| writer.write(piece))?;
    writer.finish()?;
    Ok(label)
}

impl Source {
    /// Has a host of a scope take a snapshot, as soon as its cut includes a frontier.
    async fn open(dialer: &Dialer, overview: &Overview, scope: Scope, including: &Frontier) -> Result<Self> {
        let servers = &overview.placement.topology.servers;
        let host = servers.iter().find(|(server, _)| overview.serves(**server, scope));
        let (&server, info) = host.ok_or(BackupError::NoHost(scope))?;
        let failed = |reason: String| BackupError::Interrupted(server, reason);
        let (calls, answers) =
            dialer.connect(server, &info.address).await.map_err(|it| failed(it.to_string()))?;
        let mut line = Line { server, calls, answers };
        let snapshot = async {
            loop {
                let answer = line.ask(Ask::Snapshot { scope, including: including.clone() }).await?;
                if let Some(Answer::Snapshot { at, frontier, digest, topology }) = answer {
                    return Ok(Self {
                        line,
                        scope,
                        at,
                        frontier,
                        digest,
                        topology,
                        through: Some(Bytes::new()),
                    });
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        timeout(PATIENCE, snapshot).await.map_err(|_| failed("it did not catch up with the others".into()))?
    }

    async fn next_page(&mut self) -> Result<Piece> {
        let after = self.through.take().expect("a source is dropped after its last page");
        let Some(Answer::Rows { entries, through }) = self.line.ask(Ask::Rows { after }).await? else {
            return Err(self.line.failed("it has lost its snapshot"));
        };
        self.through = through;
        Ok(Piece::Rows(self.scope, entries))
    }
}

impl Line {
    /// The groups that bring a scope from a frontier to this line's snapshot.
    async fn groups(&mut self, scope: Scope, from: Frontier) -> Result<Vec<Piece>> {
        let (mut pieces, mut next) = (Vec::new(), Some(from));
        while let Some(from) = next {
            let Some(Answer::Groups { groups, through }) = self.ask(Ask::Groups { scope, from }).await?
            else {
                return Err(self.failed("its log does not reach back to another server's snapshot"));
            };
            pieces.push(Piece::Groups(scope, groups));
            next = through;
        }
        Ok(pieces)
    }

    async fn ask(&mut self, ask: Ask) -> Result<Option<Answer>> {
        let exchange = async {
            self.calls.send(&OperatorCall::Backup(BackupRequest(ask))).await?;
            self.answers.receive().await
        };
        match timeout(PATIENCE, exchange).await {
            Ok(Ok(OperatorAnswer::Backup(BackupAnswer(answer)))) => Ok(answer),
            Ok(Err(error)) => Err(self.failed(&error.to_string())),
            Ok(Ok(_)) | Err(_) => Err(self.failed("it did not answer")),
        }
    }

    fn failed(&self, reason: &str) -> BackupError {
        BackupError::Interrupted(self.server, reason.to_owned())
    }
}
