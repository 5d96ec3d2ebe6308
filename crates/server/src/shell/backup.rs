//! The operator's part in a backup: it follows a [`Course`], over one connection for each scope.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use seamline_control::{
    BackupAnswer, BackupError, BackupRequest, Census, Course, Label, Overview, Piece, Shortfall, Writer,
};
use seamline_core::{Format, Scope, ServerId, codec};
use seamline_link::{Activity, Dialer, LinkError, Receiver, Sender};
use tokio::time::{Instant, sleep};

use crate::{OperatorAnswer, OperatorCall};

/// How long nothing at all may arrive. It is less than a server waits on an idle connection, so that one slow host is named before the others hang up.
const PATIENCE: Duration = Duration::from_secs(20);
/// A member that takes longer to say what it holds, or to pass that on, counts as silent.
const CENSUS_PATIENCE: Duration = Duration::from_secs(10);
/// A host that is not ready needs one more step, which takes a beat or two.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A cut takes a few rounds, and on a thin link one of them can outlast all patience.
const ROUNDS_MIN: u32 = 4;

type Result<T> = std::result::Result<T, BackupError>;
type Lines = BTreeMap<Scope, Line>;

struct Line {
    server: ServerId,
    calls: Sender<OperatorCall>,
    answers: Receiver<OperatorAnswer>,
}

/// A backup that was written.
pub struct BackedUp {
    /// What it is of.
    pub label: Label,
    /// Why it may lack edits that had receipts when it began, if it may.
    pub shortfall: Option<Shortfall>,
    /// The scopes of which it has only the old rows that a server had set aside.
    pub set_aside: Vec<(Scope, ServerId)>,
}

/// Writes a backup of a running cluster to `path`. `dialer` must be an operator's, and `cluster` its authority's name.
pub async fn take_backup(
    dialer: &Dialer,
    cluster: &str,
    overview: &Overview,
    path: &Path,
    bytes_per_s: u64,
    accepts_missing_edits: bool,
) -> Result<BackedUp> {
    let topology = &overview.placement.topology;
    let (mut course, mut sources, mut set_aside) = (Course::new(topology.clone()), Vec::new(), Vec::new());
    for &scope in topology.scopes.keys() {
        let host = topology.servers.keys().copied().find(|&server| overview.serves(server, scope));
        sources.push(match (host, overview.keeper_of_set_aside(scope)) {
            (Some(host), _) => host,
            (None, Some(_)) if accepts_missing_edits && path.exists() => {
                return Err(BackupError::WouldReplace(scope));
            }
            (None, Some(keeper)) if accepts_missing_edits => {
                course.take_set_aside(scope);
                set_aside.push((scope, keeper));
                keeper
            }
            (None, Some(keeper)) => return Err(BackupError::OnlySetAside(scope, keeper)),
            (None, None) => return Err(BackupError::NoHost(scope)),
        });
    }
    let mut census = take_census(dialer, overview).await;
    let judge = |census: &Census| match census.shortfall() {
        Some(silent @ Shortfall::Silent(_)) if !accepts_missing_edits => Err(BackupError::Incomplete(silent)),
        shortfall => Ok(shortfall),
    };
    judge(&census)?;
    course.include(&census);
    // The lines share the operator's link, so no page is late while another is arriving.
    let activity = Activity::default();
    let opened =
        try_join_all(sources.into_iter().map(|server| Line::open(dialer, overview, server, &activity)))
            .await?;
    let mut lines: Lines = topology.scopes.keys().copied().zip(opened).collect();
    let mut label = take_snapshots(&mut course, &mut lines).await?;
    label.cluster = cluster.to_owned();
    census.hold_against(&course);
    let shortfall = judge(&census)?;

    let format = lines.values().map(|line| line.calls.format()).max().unwrap_or(Format::LATEST);
    let mut writer = Writer::create(path, format, &label)?;
    while !course.requests().is_empty() {
        let pages = exchange(&mut course, &mut lines).await?;
        pages.iter().try_for_each(|page| writer.write(page))?;
        let largest_bytes = pages.iter().map(codec::encoded_len).max().unwrap_or(0);
        sleep(Duration::from_secs_f64(largest_bytes as f64 / bytes_per_s as f64)).await;
    }
    let cut = course.frontier().clone();
    course.finish().try_for_each(|piece| writer.write(&piece))?;
    writer.finish()?;
    if set_aside.is_empty()
        && let Some(root) = lines.get_mut(&topology.root).filter(|line| line.calls.format() >= Format::V34)
        && let Some(request) = take_census(dialer, overview).await.request_to_record(&cut)
    {
        // The backup is whole either way. Without the record, devices only keep more.
        root.ask(request).await.ok();
    }
    Ok(BackedUp { label, shortfall, set_aside })
}

/// A member that is cut off from the rest counts as silent, since no cut of theirs will include what it holds.
async fn take_census(dialer: &Dialer, overview: &Overview) -> Census {
    let topology = &overview.placement.topology;
    let activity = Activity::default();
    let ask = async |server| {
        let exchange =
            async { Line::open(dialer, overview, server, &activity).await?.ask(Census::request()).await };
        Some((server, activity.unless_silent(CENSUS_PATIENCE, exchange).await.ok()?.ok()?))
    };
    let present = topology.servers.keys().copied().filter(|server| overview.present.contains_key(server));
    let mut census = Census::new(topology);
    census.note_removed(&overview.placement);
    for (server, answer) in join_all(present.map(ask)).await.into_iter().flatten() {
        census.on_answer(server, answer);
    }
    census
}

async fn take_snapshots(course: &mut Course, lines: &mut Lines) -> Result<Label> {
    let (started, mut rounds) = (Instant::now(), 0);
    loop {
        rounds += 1;
        if started.elapsed() > CENSUS_PATIENCE && rounds > ROUNDS_MIN {
            course.take_any_cut();
        }
        exchange(course, lines).await?;
        match course.label() {
            Some(label) => return Ok(label),
            None if started.elapsed() > PATIENCE && rounds > 2 * ROUNDS_MIN => {
                let (laggard, _) = course.requests()[0];
                return Err(lines[&laggard].failed("it did not catch up with the others"));
            }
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
    async fn open(
        dialer: &Dialer,
        overview: &Overview,
        server: ServerId,
        activity: &Activity,
    ) -> Result<Self> {
        let member = overview.placement.topology.servers.get(&server);
        let info = member.ok_or_else(|| BackupError::Interrupted(server, "it is no member".into()))?;
        let connected = activity
            .unless_silent(CENSUS_PATIENCE, dialer.connect_noting(server, &info.address, activity))
            .await
            .flatten();
        let (calls, answers) =
            connected.map_err(|error| BackupError::Interrupted(server, error.to_string()))?;
        Ok(Self { server, calls, answers })
    }

    async fn ask(&mut self, request: BackupRequest) -> Result<BackupAnswer> {
        match self.calls.ask(&OperatorCall::Backup(request), &mut self.answers, PATIENCE).await {
            Ok(OperatorAnswer::Backup(answer)) => Ok(answer),
            Ok(_) | Err(LinkError::TimedOut) => Err(self.failed("it did not answer")),
            Err(error) => Err(self.failed(&error.to_string())),
        }
    }

    fn failed(&self, reason: &str) -> BackupError {
        BackupError::Interrupted(self.server, reason.to_owned())
    }
}
