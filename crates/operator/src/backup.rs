//! `seamline backup`: writes the cluster, or the part of it that is in reach, as of one cut to a file.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use seamline_core::ServerId;
use seamline_link::Proxy;
use seamline_server::shell::{BackedUp, Concession, OperatorAnswer, OperatorCall, take_backup};
use seamline_server::{BackupError, OperatorChange, Order, Overview, list};
use tokio::time::sleep;

use crate::archive::list::note_earlier;
use crate::config::{ClusterDirectory, Config, DEFAULT_DIRECTORY, is_read_only};
use crate::operator::Operator;
use crate::terminal::Bar;

/// A server that has only just started is silent in the others' reports for a moment.
const SILENCE_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// What to do.
#[derive(clap::Args)]
pub struct Arguments {
    /// The file to write. One that exists is replaced only if it is a backup, all of which the new one has
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// The cluster's directory, from `seamline init`
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Reach the servers through socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Proxy>,
    /// Go ahead although silent servers may have the only copies of some edits, or only old rows of a scope are left. The
    /// backup may then lack any amount of what was received
    #[arg(long)]
    accept_missing_edits: bool,
    /// If some of the cluster is out of reach, back up the rest. Such a backup replaces no whole one, and `seamline restore` needs a
    /// backup of the missing scopes beside it
    #[arg(long, conflicts_with = "accept_missing_edits")]
    partial: bool,
    /// With --partial, where you reach both sides of a partition: back up the side that this server is on
    #[arg(long, value_name = "ID", requires = "partial")]
    side_of: Option<u16>,
}

/// Takes a backup.
#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Arguments { file, cluster, proxy, accept_missing_edits, partial, side_of }: Arguments,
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
    let mut operator = Operator::open_to_read(&directory, proxy, true).await?;
    let started = Instant::now();
    let bar = Bar::default();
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
    report(&backed_up, &file);
    if let BackedUp { label, shortfall: Some(_), .. } = &backed_up
        && label.extent.partial.is_none()
    {
        let change = OperatorChange::BackedUpInPart(label.cut.lane, label.cut.number);
        // The backup may be the last that can be taken, so a directory that cannot be written must not fail it.
        if let Err(error) = directory.note_change(&change, label.topology.incarnation, Some(label.cut)) {
            eprintln!(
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
            Err(error) if is_read_only(&error) => eprintln!("The backup is sound, but {error:#}."),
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

fn report(BackedUp { label, shortfall, set_aside, meets_latest_backup }: &BackedUp, file: &Path) {
    let (scopes, cut, file) = (label.topology.scopes.len(), label.cut, file.display());
    if let Some(shortfall) = shortfall {
        eprintln!("The backup may lack edits that had receipts: {shortfall}.");
    }
    let Some(partial) = &label.extent.partial else {
        println!("Backed up {scopes} scopes at cut {cut} to {file}.");
        for (scope, server) in set_aside {
            eprintln!(
                "Of {scope} it has only the old rows that server {server} had set aside, and no later edit."
            );
        }
        return;
    };
    let missing = label.missing_scopes();
    println!(
        "Wrote a PARTIAL backup of {} of {scopes} scopes at cut {cut} to {file}.",
        scopes - missing.len()
    );
    if !partial.away.is_empty() {
        println!("It lacks the edits that only these servers have: {}.", list(&partial.away));
    }
    if missing.is_empty() {
        println!("It restores by itself, or together with a partial backup of those servers.");
    } else {
        println!("It lacks these scopes: {}.", list(&missing));
        println!(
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
