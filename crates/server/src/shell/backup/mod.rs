//! The operator's part in a backup: it follows a [`Course`], over one connection for each scope.

mod pages;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures::future::{join_all, try_join, try_join_all};
use seamline_control::{
    BackupAnswer, BackupError, BackupRequest, Course, Label, Overview, Packed, Shortfall, Survey,
};
use seamline_core::limits::time_on_a_thin_link;
use seamline_core::receipts::Whose;
use seamline_core::{Format, Position, Scope, ServerId, Topology};
use seamline_link::{Activity, Dialer, LinkError, Receiver, Sender, unix_seconds};
use tokio::time::{Instant, sleep};

use crate::net::today;
use crate::{Finding, Inquiry, OperatorAnswer, OperatorCall};

/// How long nothing at all may arrive. It is less than a server waits on an idle connection, so that one slow host is named before the others hang up.
const PATIENCE: Duration = Duration::from_secs(20);
/// A member that takes longer to say what it holds counts as silent.
const SURVEY_PATIENCE: Duration = Duration::from_secs(10);
/// A server ends its census well within this time, unless it has too many.
const CENSUS_PATIENCE: Duration = Duration::from_secs(60);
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

/// Where a backup's bytes go, after its [head](Packed::head).
pub trait Sink {
    /// Takes the next bytes.
    fn append(&mut self, packed: &Packed) -> impl Future<Output = io::Result<()>>;

    /// Fails unless all of them are stored, as far as it can tell.
    fn finish(self) -> impl Future<Output = io::Result<()>>;
}

/// A backup that was written.
pub struct BackedUp {
    /// What it is of.
    pub label: Label,
    /// Why it may lack edits that had receipts when it began, if it may.
    pub shortfall: Option<Shortfall>,
    /// The scopes of which it has only the old rows that a server had set aside.
    pub set_aside: Vec<(Scope, ServerId)>,
    /// Whether it is partial, and its log reaches back to the latest whole backup.
    pub meets_latest_backup: bool,
    /// Whether it is whole, and the cluster should have noted its date, but has not.
    pub is_undated: bool,
}

/// What a backup may settle for, if some of the cluster is out of reach.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Concession {
    /// Nothing: it fails.
    None,
    /// A short backup, if all that is silent is one region, or the rest is parked or on devices. That can last for days, and the
    /// cluster must not go without backups.
    Outage,
    /// Every scope, whatever edits that lacks.
    MissingEdits,
    /// A partial backup.
    Partial,
}

/// The servers that a backup reads.
#[derive(Default)]
struct Sources {
    by_scope: BTreeMap<Scope, ServerId>,
    set_aside: Vec<(Scope, ServerId)>,
}

/// Writes a backup of a running cluster to the sink that `begin` opens. `dialer` must be an operator's, and `cluster` its authority's name.
/// Servers take their census under the name `census`, so all attempts with one name share its beginning. It tells `show` how many bytes of rows it has written, and how many there are.
pub async fn take_backup<S: Sink>(
    dialer: &Dialer,
    (cluster, format, census): (&str, Format, u64),
    overview: &Overview,
    begin: impl AsyncFnOnce(Format, &Label) -> Result<S>,
    bytes_per_s: u64,
    concession: Concession,
    show: impl Fn(u64, u64),
) -> Result<BackedUp> {
    let (topology, began_unix_s) = (&overview.placement.topology, unix_seconds(today()));
    let mut course = Course::new(topology.clone());
    let may_be_partial = concession == Concession::Partial;
    let survey = take_survey(dialer, overview, may_be_partial).await;
    let Sources { mut by_scope, set_aside } = choose_sources(&mut course, &survey, overview, concession)?;
    let longest_log = survey.longest_log(|server| overview.serves(server, topology.root));
    by_scope.extend(longest_log.as_ref().map(|(server, _)| (topology.root, *server)));
    let recorder = by_scope[&topology.root];
    // The lines share the operator's link, so no page is late while another is arriving.
    let activity = Activity::default();
    let open = |&server| Line::open(dialer, overview, server, &activity);
    let mut root_line = open(&recorder).await?;
    let shortfall = root_line.hear_all_receipts(census).await?.map(|cut| course.include(cut)).err();
    if let Some(shortfall) = shortfall.clone().filter(|it| !concession.allows(it, topology)) {
        return Err(BackupError::Incomplete(shortfall));
    }
    // The root's snapshot must come over the same line: a census that has failed still leaves in that server's cut all that it heard.
    let (sites, hosts): (Vec<Scope>, Vec<_>) =
        by_scope.iter().filter(|(it, _)| **it != topology.root).unzip();
    let mut lines = Lines::from_iter(sites.into_iter().zip(try_join_all(hosts.into_iter().map(open)).await?));
    lines.insert(topology.root, root_line);
    let format = lines.values().map(|line| line.calls.format()).fold(format, Ord::max);
    take_snapshots(&mut course, &mut lines).await?;

    let unheard = shortfall.iter().flat_map(Shortfall::unheard);
    let away = Vec::from_iter(BTreeSet::from_iter(unheard.chain(survey.silent())));
    let is_partial = may_be_partial && (by_scope.len() < topology.scopes.len() || shortfall.is_some());
    let is_whole = !is_partial && shortfall.is_none() && set_aside.is_empty();
    let root_line = lines.get_mut(&topology.root).expect("the root has a source");
    match &longest_log {
        Some((_, reach)) if is_partial => course.make_partial(away, reach),
        None if is_partial => return Err(root_line.failed("it did not answer")),
        _ if shortfall.is_some() => course.make_short(away),
        _ if is_whole => drop(root_line.ask(course.request_to_keep_logs()).await?),
        _ => {}
    }
    let mut label = course.label().expect("the snapshots are taken");
    label.cluster = cluster.to_owned();
    let mut written_bytes = 0;
    let show = |bytes| {
        written_bytes += bytes;
        show(written_bytes, label.live_bytes());
    };
    pages::write_all(course, lines, begin(format, &label).await?, bytes_per_s, show).await?;
    // The backup is whole either way. Without the record, servers only keep more log. It takes a new line, since a server hangs up on
    // one that has been idle while larger scopes were read.
    if is_whole
        && let Some(request) =
            take_survey(dialer, overview, false).await.request_to_record(&label.extent.frontier)
        && let Ok(mut line) = open(&recorder).await
    {
        line.ask(request).await.ok();
    }
    let meets_latest_backup = is_partial && longest_log.is_some_and(|(_, reach)| reach.meets_latest_backup);
    let is_undated = is_whole && format >= Format::V36 && !note_date(dialer, overview, began_unix_s).await;
    Ok(BackedUp { label, shortfall, set_aside, meets_latest_backup, is_undated })
}

impl Concession {
    fn allows(self, shortfall: &Shortfall, topology: &Topology) -> bool {
        match (self, shortfall) {
            (Self::MissingEdits | Self::Partial, _) => true,
            (Self::Outage, Shortfall::Silent(silent)) => {
                // One alone matters only for what is parked.
                silent.len() == 1
                    || (2 * silent.len() < topology.servers.len() && whole_region(silent, topology).is_some())
            }
            (Self::Outage, Shortfall::Removed(unheard)) => unheard.len() == 1,
            (Self::Outage, Shortfall::Parked(_) | Shortfall::RollCall { .. } | Shortfall::Recovering) => true,
            (Self::None | Self::Outage, _) => false,
        }
    }
}

/// The region whose members are just these servers.
pub fn whole_region<'a>(servers: &[ServerId], topology: &'a Topology) -> Option<&'a str> {
    let region = &topology.servers.get(servers.first()?)?.region;
    let members = topology.servers.iter().filter(|(_, info)| info.region == *region).map(|(id, _)| id);
    (!region.is_empty() && members.eq(servers)).then_some(region)
}

/// Returns whether some server has noted it.
async fn note_date(dialer: &Dialer, overview: &Overview, unix_s: u64) -> bool {
    let root = overview.placement.topology.root;
    for &server in overview.present.keys().filter(|&&server| overview.serves(server, root)) {
        let Ok(mut line) = Line::open(dialer, overview, server, &Activity::default()).await else { continue };
        let (started, mut rounds) = (Instant::now(), 0);
        while (started.elapsed() < SURVEY_PATIENCE || rounds < ROUNDS_MIN)
            && let Ok(answer) = line.ask(BackupRequest::to_date(unix_s)).await
        {
            if answer.is_dated() {
                return true;
            }
            rounds += 1;
            sleep(RETRY_INTERVAL).await;
        }
    }
    false
}

fn choose_sources(
    course: &mut Course,
    survey: &Survey,
    overview: &Overview,
    concession: Concession,
) -> Result<Sources> {
    let topology = &overview.placement.topology;
    let mut sources = Sources::default();
    for &scope in topology.scopes.keys() {
        // A server reads for all its lines on one thread.
        let lines_to = |server: &ServerId| sources.by_scope.values().filter(|it| *it == server).count();
        let host = topology
            .servers
            .keys()
            .copied()
            .filter(|&it| overview.answers_for(it, scope))
            .min_by_key(|host| (!survey.has_heard(*host), lines_to(host)));
        match (host, overview.keeper_of_set_aside(scope), concession) {
            (Some(host), ..) => drop(sources.by_scope.insert(scope, host)),
            (None, _, Concession::Partial) if scope != topology.root => course.leave_out(scope),
            (None, Some(keeper), Concession::MissingEdits) => {
                course.take_set_aside(scope);
                sources.set_aside.push((scope, keeper));
                sources.by_scope.insert(scope, keeper);
            }
            (None, Some(keeper), _) => return Err(BackupError::OnlySetAside(scope, keeper)),
            (None, None, _) => return Err(BackupError::NoHost(scope)),
        }
    }
    Ok(sources)
}

/// A member that is cut off from the rest counts as silent, since no cut of theirs will include what it holds.
async fn take_survey(dialer: &Dialer, overview: &Overview, asks_reach: bool) -> Survey {
    let topology = &overview.placement.topology;
    let activity = Activity::default();
    let ask = async |server| {
        let exchange = async {
            let mut line = Line::open(dialer, overview, server, &activity).await?;
            let mut answers = vec![line.ask(Survey::request()).await?];
            if asks_reach {
                answers.push(line.ask(Survey::request_for_reach()).await?);
            }
            Result::Ok(answers)
        };
        Some((server, activity.unless_silent(SURVEY_PATIENCE, exchange).await.ok()?.ok()?))
    };
    let present = topology.servers.keys().copied().filter(|server| overview.present.contains_key(server));
    let mut survey = Survey::new(topology);
    for (server, answers) in join_all(present.map(ask)).await.into_iter().flatten() {
        answers.into_iter().for_each(|answer| survey.on_answer(server, answer));
    }
    survey
}

async fn take_snapshots(course: &mut Course, lines: &mut Lines) -> Result<()> {
    let (started, mut rounds) = (Instant::now(), 0);
    loop {
        rounds += 1;
        exchange(course, lines).await?;
        match course.label() {
            Some(_) if course.is_at_cut() => return Ok(()),
            Some(_) => {}
            None if started.elapsed() > PATIENCE && rounds > 2 * ROUNDS_MIN => {
                let (laggard, _) = course.requests()[0];
                return Err(lines[&laggard].failed("it did not catch up with the others"));
            }
            None => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Sends all the next requests at once. None of them may be for a page.
async fn exchange(course: &mut Course, lines: &mut Lines) -> Result<()> {
    let mut requests = BTreeMap::from_iter(course.requests());
    let calls = lines.iter_mut().filter_map(|(&scope, line)| {
        let request = requests.remove(&scope)?;
        Some(async move { line.ask(request).await.map(|answer| (scope, answer)) })
    });
    for (scope, answer) in try_join_all(calls).await? {
        course.on_answer(scope, answer).map_err(|reason| lines[&scope].failed(reason))?;
    }
    Ok(())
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
            .unless_silent(SURVEY_PATIENCE, dialer.connect_noting(server, &info.address, activity))
            .await
            .flatten();
        let (calls, answers) =
            connected.map_err(|error| BackupError::Interrupted(server, error.to_string()))?;
        Ok(Self { server, calls, answers })
    }

    /// A cut of this server's that has every receipt from before the first question under this name, or why there is none.
    async fn hear_all_receipts(&mut self, name: u64) -> Result<std::result::Result<Position, Shortfall>> {
        let started = Instant::now();
        while started.elapsed() < CENSUS_PATIENCE {
            self.calls.queue(&OperatorCall::Inquiry(Inquiry::Receipts(name, Whose::Anyone)));
            if let OperatorAnswer::Inquiry(Finding::Receipts(Some(verdict))) = self.receive().await? {
                return Ok(verdict);
            }
            sleep(RETRY_INTERVAL).await;
        }
        Err(self.failed("it did not say whether it has every receipt"))
    }

    async fn ask(&mut self, request: BackupRequest) -> Result<BackupAnswer> {
        self.queue(request);
        self.next_answer().await
    }

    fn queue(&mut self, request: BackupRequest) {
        self.calls.queue(&OperatorCall::Backup(request));
    }

    async fn next_answer(&mut self) -> Result<BackupAnswer> {
        match self.receive().await? {
            OperatorAnswer::Backup(answer) => Ok(answer),
            _ => Err(self.failed("it did not answer")),
        }
    }

    /// Sends the requests that are queued, and waits for the answer to the oldest that has had none.
    async fn receive(&mut self) -> Result<OperatorAnswer> {
        let patience = PATIENCE + time_on_a_thin_link(self.calls.queued_bytes());
        let answer = try_join(self.calls.flush(), self.answers.receive_unless_silent(patience)).await;
        match answer.map(|((), answer)| answer) {
            Ok(OperatorAnswer::Denied(reason)) => Err(self.failed(&reason)),
            Ok(answer) => Ok(answer),
            Err(LinkError::TimedOut) => Err(self.failed("it did not answer")),
            Err(error) => Err(self.failed(&error.to_string())),
        }
    }

    fn failed(&self, reason: &str) -> BackupError {
        BackupError::Interrupted(self.server, reason.to_owned())
    }
}
