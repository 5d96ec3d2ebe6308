//! `seamline backup`: writes the cluster, or the part of it that is in reach, as of one cut. It also checks a backup.

mod outlet;
mod session;

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use seamline_core::{Format, ServerId};
use seamline_link::{Power, Proxy};
use seamline_server::shell::{
    BackedUp, Concession, OperatorAnswer, OperatorCall, Packed, Sink, take_backup, verify_backup,
    whole_region,
};
use seamline_server::{BackupError, Label, Order, Overview, Piece, list};
use tokio::time::sleep;

pub use self::outlet::Destination;
use crate::Reporter;
use crate::archive::list::note_earlier;
use crate::config::{ClusterDirectory, Config, is_read_only};
use crate::operator::Operator;
use crate::progress::Bar;
use crate::sightings;
use crate::terminal::printable;

/// A server that has only just started is silent in the others' reports for a moment.
const SILENCE_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// What to do.
pub struct Options {
    /// Where it goes.
    pub destination: Destination,
    /// The cluster's directory.
    pub cluster: PathBuf,
    /// The proxy to connect through.
    pub proxy: Option<Proxy>,
    /// Go ahead although silent servers may have the only copies of some edits.
    pub accept_missing_edits: bool,
    /// Back up whatever part of the cluster is in reach.
    pub partial: bool,
    /// The server on whose side of a partition a partial backup is taken.
    pub side_of: Option<u16>,
}

/// Takes a backup.
pub async fn run(options: Options, reporter: &dyn Reporter) -> Result<()> {
    options.destination.check()?;
    let stop = reporter.interruption()?;
    tokio::select! {
        outcome = take(options, reporter) => outcome,
        () = stop => bail!("the backup was stopped"),
    }
}

/// Checks a backup, with no cluster, and says what it is of. `-` is standard input.
pub fn verify(file: &Path, reporter: &dyn Reporter) -> Result<()> {
    let bar = Bar::new(reporter);
    let label = verify_backup(file, &|done, all| bar.show("reading", done, all))?;
    drop(bar);
    let scopes = label.topology.scopes.len() - label.missing_scopes().len();
    let (cluster, cut, bytes) =
        (printable(&label.cluster), label.cut, indicatif::DecimalBytes(label.live_bytes()));
    say!(
        reporter,
        "The backup is intact: {scopes} scopes of cluster {cluster} at cut {cut}, with {bytes} of rows."
    );
    for flaw in flaws(&label) {
        say!(reporter, "{flaw}");
    }
    Ok(())
}

/// What a backup's label says that it lacks, a sentence for each.
pub(crate) fn flaws(label: &Label) -> Vec<String> {
    let mut flaws = Vec::new();
    if let Some(partial) = &label.extent.partial {
        let kind = if label.is_short() { "SHORT" } else { "PARTIAL" };
        let region = whole_region(&partial.away, &label.topology);
        let region =
            region.map(|region| format!(", which are region {}", printable(region))).unwrap_or_default();
        let from = match &partial.away[..] {
            [] => String::new(),
            away => format!(" from servers {}{region}", list(away)),
        };
        flaws.push(format!("The backup is {kind}: it may lack edits that had receipts{from}."));
    }
    let missing = label.missing_scopes();
    flaws.extend((!missing.is_empty()).then(|| format!("It lacks these scopes: {}.", list(&missing))));
    flaws.extend(
        label.has_old_rows().then(|| "Of some scope it has only old rows, and no later edit.".to_owned()),
    );
    flaws
}

async fn take(
    Options { destination, cluster, proxy, accept_missing_edits, partial, side_of }: Options,
    reporter: &dyn Reporter,
) -> Result<()> {
    let directory = ClusterDirectory(&cluster);
    let bytes_per_s = Config::read(&directory.config_path())?.tuning()?.copy_bytes_per_s;
    let name = directory.signer(Power::Backup)?.cluster_name();
    let heritage = directory.heritage()?;
    let dialer = directory.dialer(proxy.clone())?;
    let concession = match (partial, accept_missing_edits) {
        (true, _) => Concession::Partial,
        (_, true) => Concession::MissingEdits,
        _ => Concession::Outage,
    };
    let mut operator = Operator::open_to_read(&directory, proxy, true, reporter).await?;
    let contacts = Piece::of_contacts(sightings::contacts(&operator).await);
    let started = Instant::now();
    let bar = Bar::new(reporter);
    let show = |done, all| bar.show("backing up", done, all);
    // What has gone down a pipe cannot be taken back.
    let is_past_retrying = Cell::new(false);
    let begin = async |format, label: &Label| {
        is_past_retrying.set(!matches!(destination, Destination::File(_)));
        let mut outlet = destination.open(format, label, &heritage).await?;
        if format >= Format::V36 {
            outlet.append(&Packed::of(&contacts)?).await?;
        }
        Ok(outlet)
    };
    let backed_up = loop {
        let overview = match side_of {
            Some(server) => overview_of(ServerId(server), &operator).await?,
            None => operator.overview().clone(),
        };
        let is_patient = started.elapsed() < SILENCE_PATIENCE;
        let concession = if is_patient && !accept_missing_edits { Concession::None } else { concession };
        match take_backup(
            &dialer,
            (&name, operator.format(), operator.census()),
            &overview,
            begin,
            bytes_per_s,
            concession,
            show,
        )
        .await
        {
            Err(BackupError::Incomplete(_) | BackupError::NoHost(_) | BackupError::OnlySetAside(..))
                if is_patient =>
            {
                sleep(RETRY_INTERVAL).await
            }
            // A partition or a death may be too recent for the overview to show it.
            Err(BackupError::Interrupted(..)) if is_patient && !is_past_retrying.get() => {
                sleep(RETRY_INTERVAL).await
            }
            outcome => break outcome,
        }
        operator.refresh().await?;
    };
    drop(bar);
    let backed_up = backed_up.with_context(|| format!("cannot back up to {destination}"))?;
    report(&backed_up, &destination, reporter);
    // Otherwise the root, or some site, may be out of reach.
    if !partial && !accept_missing_edits && !backed_up.label.is_short() {
        let lists = async {
            operator.note_erasures().await?;
            note_earlier(&mut operator).await
        };
        match lists.await {
            Err(error) if is_read_only(&error) => warn!(reporter, "The backup is sound, but {error:#}."),
            outcome => outcome.context("the backup is sound, but run this again")?,
        }
    }
    Ok(())
}

async fn overview_of(server: ServerId, operator: &Operator<'_>) -> Result<Overview> {
    let members = &operator.overview().placement.topology.servers;
    let member = members.get(&server).with_context(|| format!("server {server} is no member"))?;
    let answer = operator.ask_once(server, &member.address, &OperatorCall::Order(Order::Show)).await;
    match answer.with_context(|| format!("cannot reach server {server}"))? {
        OperatorAnswer::Order(_, overview) => Ok(overview),
        _ => bail!("server {server} did not answer"),
    }
}

fn report(
    BackedUp { label, shortfall, set_aside, meets_latest_backup, is_undated }: &BackedUp,
    file: &Destination,
    reporter: &dyn Reporter,
) {
    let (scopes, cut) = (label.topology.scopes.len(), label.cut);
    if let Some(shortfall) = shortfall {
        warn!(reporter, "The backup may lack edits that had receipts: {shortfall}.");
    }
    if *is_undated {
        warn!(
            reporter,
            "No server has noted this backup's date, so the alert BackupTooOld does not know of it."
        );
    }
    let Some(partial) = label.extent.partial.as_ref().filter(|_| !label.is_short()) else {
        say!(reporter, "Backed up {scopes} scopes at cut {cut} to {file}.");
        if label.is_short() {
            say!(
                reporter,
                "{} Keep the last whole backup too, and take another once those are back.",
                flaws(label)[0]
            );
        }
        for (scope, server) in set_aside {
            warn!(
                reporter,
                "Of {scope} it has only the old rows that server {server} had set aside, and no later edit."
            );
        }
        return;
    };
    let missing = label.missing_scopes();
    say!(
        reporter,
        "Wrote a PARTIAL backup of {} of {scopes} scopes at cut {cut} to {file}.",
        scopes - missing.len()
    );
    if !partial.away.is_empty() {
        say!(reporter, "It lacks the edits that only these servers have: {}.", list(&partial.away));
    }
    if missing.is_empty() {
        say!(reporter, "It restores by itself, or together with a partial backup of those servers.");
    } else {
        say!(reporter, "It lacks these scopes: {}.", list(&missing));
        say!(
            reporter,
            "{}",
            if *meets_latest_backup {
                "It restores together with the latest whole backup that this side has heard of, or with a partial backup of those \
            scopes. This side may not have heard of one taken as the partition began, so keep the whole one before that too."
            } else {
                "It restores together with a partial backup of those scopes, so take one there. No whole backup that this side \
            has on record can complete it, since the log does not reach back to one."
            }
        );
    }
}
