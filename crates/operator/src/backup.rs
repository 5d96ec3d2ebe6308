//! `seamline backup`: writes the cluster, or the part of it that is in reach, as of one cut to a file.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use seamline_core::ServerId;
use seamline_link::Proxy;
use seamline_server::shell::{BackedUp, Concession, OperatorAnswer, OperatorCall, take_backup};
use seamline_server::{BackupError, OperatorChange, Order, Overview, list};
use tokio::time::sleep;

use crate::Reporter;
use crate::archive::list::note_earlier;
use crate::config::{ClusterDirectory, Config, is_read_only};
use crate::operator::Operator;
use crate::progress::Bar;

/// A server that has only just started is silent in the others' reports for a moment.
const SILENCE_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// What to do.
pub struct Options {
    /// The file to write.
    pub file: PathBuf,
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
pub async fn run(
    Options { file, cluster, proxy, accept_missing_edits, partial, side_of }: Options,
    reporter: &dyn Reporter,
) -> Result<()> {
    let directory = ClusterDirectory(&cluster);
    let bytes_per_s = Config::read(&directory.config_path())?.tuning()?.copy_bytes_per_s;
    let name = directory.authority()?.cluster_name();
    let heritage = directory.heritage()?;
    let dialer = directory.dialer(proxy.clone())?;
    let concession = match (partial, accept_missing_edits) {
        (true, _) => Concession::Partial,
        (_, true) => Concession::MissingEdits,
        _ => Concession::None,
    };
    let mut operator = Operator::open_to_read(&directory, proxy, true, reporter).await?;
    let started = Instant::now();
    let bar = Bar::new(reporter);
    let show = |done, all| bar.show("backing up", done, all);
    let backed_up = loop {
        let overview = match side_of {
            Some(server) => overview_of(ServerId(server), &operator).await?,
            None => operator.overview().clone(),
        };
        let is_patient = started.elapsed() < SILENCE_PATIENCE;
        let concession = if partial && is_patient { Concession::None } else { concession };
        match take_backup(
            &dialer,
            (&name, &heritage, operator.format()),
            &overview,
            &file,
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
            Err(BackupError::Interrupted(..)) if is_patient => sleep(RETRY_INTERVAL).await,
            outcome => break outcome,
        }
        operator.refresh().await?;
    };
    drop(bar);
    let backed_up = backed_up.with_context(|| format!("cannot back up to {}", file.display()))?;
    report(&backed_up, &file, reporter);
    if let BackedUp { label, shortfall: Some(_), .. } = &backed_up
        && label.extent.partial.is_none()
    {
        let change = OperatorChange::BackedUpInPart(label.cut.lane, label.cut.number);
        // The backup may be the last that can be taken, so a directory that cannot be written must not fail it.
        if let Err(error) = directory.note_change(&change, label.topology.incarnation, Some(label.cut)) {
            warn!(
                reporter,
                "A restore will not wait for revoked devices that those servers still served: {error:#}"
            );
        }
    }
    // With those flags the root may be out of reach.
    if !partial && !accept_missing_edits {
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
    BackedUp { label, shortfall, set_aside, meets_latest_backup }: &BackedUp,
    file: &Path,
    reporter: &dyn Reporter,
) {
    let (scopes, cut, file) = (label.topology.scopes.len(), label.cut, file.display());
    if let Some(shortfall) = shortfall {
        warn!(reporter, "The backup may lack edits that had receipts: {shortfall}.");
    }
    let Some(partial) = &label.extent.partial else {
        say!(reporter, "Backed up {scopes} scopes at cut {cut} to {file}.");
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
