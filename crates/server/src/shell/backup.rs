//! The operator's part in a backup: it follows a [`Course`], over one connection for each scope.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use futures::future::try_join_all;
use seamline_control::{BackupAnswer, BackupError, BackupRequest, Course, Label, Overview, Piece, Writer};
use seamline_core::{Scope, ServerId, codec};
use seamline_link::{Dialer, Receiver, Sender};
use tokio::time::{sleep, timeout};

use crate::{OperatorAnswer, OperatorCall};

/// Less than a server waits on an idle connection, so that one slow host is named before the others hang up.
const PATIENCE: Duration = Duration::from_secs(20);
/// A host that is not ready needs one more step, which takes a beat or two.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

type Result<T> = std::result::Result<T, BackupError>;
type Lines = BTreeMap<Scope, Line>;

struct Line {
    server: ServerId,
    calls: Sender<OperatorCall>,
    answers: Receiver<OperatorAnswer>,
}

/// Writes a backup of a running cluster to `path`. `dialer` must be an operator's.
pub async fn take_backup(
    dialer: &Dialer,
    overview: &Overview,
    path: &Path,
    bytes_per_s: u64,
) -> Result<Label> {
    let topology = &overview.placement.topology;
    let opened =
        try_join_all(topology.scopes.keys().map(|&scope| Line::open(dialer, overview, scope))).await?;
    let mut lines: Lines = topology.scopes.keys().copied().zip(opened).collect();
    let mut course = Course::new(topology.clone());
    let Ok(label) = timeout(PATIENCE, take_snapshots(&mut course, &mut lines)).await else {
        let (laggard, _) = course.requests()[0];
        return Err(lines[&laggard].failed("it did not catch up with the others"));
    };
    let label = label?;

    let mut writer = Writer::create(path, &label)?;
    while !course.requests().is_empty() {
        let pages = exchange(&mut course, &mut lines).await?;
        pages.iter().try_for_each(|page| writer.write(page))?;
        let largest_bytes = pages.iter().map(codec::encoded_len).max().unwrap_or(0);
        sleep(Duration::from_secs_f64(largest_bytes as f64 / bytes_per_s as f64)).await;
    }
    course.finish().try_for_each(|piece| writer.write(&piece))?;
    writer.finish()?;
    Ok(label)
}

async fn take_snapshots(course: &mut Course, lines: &mut Lines) -> Result<Label> {
    loop {
        exchange(course, lines).await?;
        match course.label() {
            Some(label) => return Ok(label),
            None => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Sends all the next requests at once, and returns the pieces that they bring.
async fn exchange(course: &mut Course, lines: &mut Lines) -> Result<Vec<Piece>> {
    let mut requests = BTreeMap::from_iter(course.requests());
    let calls = lines.iter_mut().filter_map(|(&scope, line)| {
        let request = requests.remove(&scope)?;
        Some(async move { line.ask(request).await.map(|answer| (scope, answer)) })
    });
    let mut pieces = Vec::new();
    for (scope, answer) in try_join_all(calls).await? {
        pieces.extend(course.on_answer(scope, answer).map_err(|reason| lines[&scope].failed(reason))?);
    }
    Ok(pieces)
}

impl Line {
    async fn open(dialer: &Dialer, overview: &Overview, scope: Scope) -> Result<Self> {
        let servers = &overview.placement.topology.servers;
        let host = servers.iter().find(|(server, _)| overview.serves(**server, scope));
        let (&server, info) = host.ok_or(BackupError::NoHost(scope))?;
        let connected = dialer.connect(server, &info.address).await;
        let (calls, answers) =
            connected.map_err(|error| BackupError::Interrupted(server, error.to_string()))?;
        Ok(Self { server, calls, answers })
    }

    async fn ask(&mut self, request: BackupRequest) -> Result<BackupAnswer> {
        let exchange = async {
            self.calls.send(&OperatorCall::Backup(request)).await?;
            self.answers.receive().await
        };
        match timeout(PATIENCE, exchange).await {
            Ok(Ok(OperatorAnswer::Backup(answer))) => Ok(answer),
            Ok(Err(error)) => Err(self.failed(&error.to_string())),
            Ok(Ok(_)) | Err(_) => Err(self.failed("it did not answer")),
        }
    }

    fn failed(&self, reason: &str) -> BackupError {
        BackupError::Interrupted(self.server, reason.to_owned())
    }
}
