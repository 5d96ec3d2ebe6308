//! `seamline gateway`: HTTP and JSON for a web shop or a back office. `docs/gateway.md` is its guide.
//!
//! It is an ordinary device with the commands of `seamline device`, so servers trust it no more than a handheld,
//! and it can break no promise that a handheld could not.
//!
//! | file | what is in it |
//! | --- | --- |
//! | `bearer` | who may call |
//! | `routes`, `catalog`, `reservations`, `after_sale` | what can be asked, as `openapi.json` describes it |
//! | `door`, `places`, `desk` | turning a crowd away, how many requests may be under way, and the thread that sells |
//! | `problem` | errors, as HTTP has them |
//! | `monitoring` | health, readiness and metrics |
//! | `once`, `turns`, `refusals`, `owners`, `folder` | idempotency keys, and which gateway and which copy of it has each |
//! | `delivery`, `followed`, `feed`, `later_archives`, `snapshot`, `changes`, `events` | the record of what has changed, and the stream that is read from it |

mod after_sale;
mod bearer;
mod catalog;
mod changes;
mod delivery;
mod desk;
mod door;
mod events;
mod feed;
mod folder;
mod followed;
mod later_archives;
mod monitoring;
mod once;
mod owners;
mod places;
mod problem;
mod record;
mod refusals;
mod reservations;
mod routes;
mod snapshot;
mod turns;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use seamline_api::commands::Commands;
use seamline_device::{Device, Shape};
use seamline_server::shell::{http, within_file_limit};
use seamline_tickets::{Books, Catalog, Name};
use tokio::net::TcpListener;
use tokio::time::timeout;

use self::bearer::Bearers;
use self::changes::{Changes, Recorder};
use self::desk::Desk;
use self::folder::Folder;
use self::monitoring::Monitoring;
pub use self::once::KEY_BYTES_MAX;
use self::once::Once;
use self::places::Places;

/// Of callers with a token, and as many again of strangers.
const CONNECTIONS_MAX: usize = 2048;
const CATCH_UP_NOTICE_TIME: Duration = Duration::from_secs(3);
const HAND_BACK_TIME: Duration = Duration::from_secs(5);

/// How to serve.
pub struct Options {
    /// The device that the gateway is.
    pub device: seamline_device::Options,
    /// Where to serve plain HTTP.
    pub listen: SocketAddr,
    /// The file of callers' tokens, if not `bearer-tokens` in the device's directory.
    pub bearer_tokens: Option<PathBuf>,
    /// The days whose sales are in the stream of changes. With none, all are.
    pub days: Vec<Name>,
    /// Other prefixes of the home scope to have in that stream.
    pub follow: Vec<String>,
    /// The prefixes under which callers may write rows.
    pub write: Vec<String>,
    /// The prefix of the new idempotency keys that it takes.
    pub keys: String,
    /// How long a keyed sale's refusal stands. With none, it does for good.
    pub refusal_time: Option<Duration>,
}

/// What every request is served from.
struct Gateway {
    commands: Commands,
    bearers: Arc<Bearers>,
    places: Places,
    desk: Arc<Desk>,
    once: Once,
    changes: Changes,
    /// Whether its role may not keep answers. It then takes no keys, and changes nothing.
    only_reads: bool,
    /// The days whose sales are in the stream, if not all are.
    days: Vec<Name>,
}

/// Serves until the future ends that `stop` makes once the device is open. `announce` is given the address and the file of tokens.
pub async fn run<Stop: Future<Output = ()>>(
    Options { device, listen, bearer_tokens, days, follow, write, keys, refusal_time }: Options,
    stop: impl FnOnce() -> std::io::Result<Stop>,
    announce: impl FnOnce(SocketAddr, &Path),
) -> Result<()> {
    let connections_max = within_file_limit(CONNECTIONS_MAX);
    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    let directory = device.directory.clone();
    let desk = Arc::new(Desk::open()?);
    let device = desk.run(Box::pin(Device::open(device))).await?;
    // A start must find every key that was answered, also while the far host is out of reach.
    device.refuse_far_receipts()?;
    let stop = stop()?;
    let bearers_path = bearer_tokens.unwrap_or_else(|| directory.join("bearer-tokens"));
    let serving = async {
        let bearers = Arc::new(Bearers::open(&bearers_path)?);
        let monitoring = Monitoring::new(device.clone(), bearers.clone())?;
        let writable = write.iter().map(|prefix| Shape::new(device.home(), prefix)).collect();
        let books = books(&device, days.clone());
        let followed = followed(&device, &books, follow.into_iter().chain(write).collect());
        let address = listener.local_addr()?;
        let running = async {
            let (once, clerk) = Once::new(device.clone(), keys, refusal_time, writable)?;
            let folder = Folder::new(device.clone(), &directory, once.shape());
            let Shape { scope, prefix } = once.shape();
            let only_reads = !device.topology()?.permit(device.identity()).may_write(*scope, prefix);
            let keys = (!only_reads).then_some((&once, &folder));
            let (commands, changes, recorder) = start(&device, &directory, keys, followed).await?;
            let places = Places::new(device.clone());
            let gateway = Arc::new(Gateway {
                commands,
                bearers,
                places,
                desk: Arc::clone(&desk),
                once,
                changes,
                only_reads,
                days,
            });
            monitoring.open(Arc::clone(&gateway));
            announce(address, &bearers_path);
            if only_reads {
                return recorder.run().await;
            }
            // In a task of its own, so that a large index holds up neither requests nor the stream.
            tokio::spawn(after_sale::keep_indexed(Arc::clone(&gateway), books));
            tokio::select! {
                outcome = recorder.run() => outcome,
                outcome = folder.until_superseded() => outcome,
                never = gateway.once.share_keys() => match never {},
                never = desk.run(Box::pin(clerk.run())) => match never {},
            }
        };
        tokio::select! {
            never = http::serve(listener, monitoring.router(), connections_max) => match never {},
            outcome = running => outcome,
        }
    };
    let outcome = tokio::select! {
        outcome = serving => outcome,
        () = stop => Ok(()),
    };
    hand_back(&device).await;
    device.close().await;
    outcome
}

/// Catches up before it answers anyone: its disk may be old or empty, and lack keys that have been used.
async fn start(
    device: &Device,
    directory: &Path,
    keys: Option<(&Once, &Folder)>,
    followed: Vec<Shape>,
) -> Result<(Commands, Changes, Recorder)> {
    let mut wanted = followed.clone();
    let (mut commands, catalog) = (Commands::for_crowds(device.clone())?, Catalog::shapes(device));
    if let Some((once, folder)) = keys {
        folder.check_unmarked().await?;
        wanted.extend([once.shape().clone(), once.owners.shape()]);
        commands = commands.sharing_callers(once.owners.notices());
    }
    for shape in device.shapes()?.iter().filter(|shape| !wanted.contains(shape) && !catalog.contains(shape)) {
        device.unwatch(shape.scope, &shape.prefix)?;
    }
    for shape in &wanted {
        device.watch(shape.scope, &shape.prefix)?;
    }
    if timeout(CATCH_UP_NOTICE_TIME, device.catch_up()).await.is_err() {
        tracing::warn!(waiting_for = ?device.status()?.waiting_for, "not serving until it has caught up");
    }
    device.catch_up().await?;
    if let Some((once, folder)) = keys {
        once.recover_keys().await?;
        folder.take_over().await?;
        once.take_keys().await?;
    }
    let (changes, recorder) = Changes::open(device, &directory.join("changes.db"), followed).await?;
    Ok((commands, changes, recorder))
}

fn books(device: &Device, days: Vec<Name>) -> Vec<Books> {
    let days = if days.is_empty() { vec![None] } else { days.into_iter().map(Some).collect() };
    days.into_iter().map(|day| Books { site: device.home(), day }).collect()
}

fn followed(device: &Device, books: &[Books], prefixes: BTreeSet<String>) -> Vec<Shape> {
    let (site, books) = (device.home(), books.iter().flat_map(Books::all));
    books.chain(prefixes.into_iter().map(|prefix| Shape::new(site, prefix))).collect()
}

/// A device stocks up on what it sells, and nobody else could sell those units while this one is stopped.
async fn hand_back(device: &Device) {
    let handing_back = async { device.end_shift().await?.received().await };
    if !matches!(timeout(HAND_BACK_TIME, handing_back).await, Ok(Ok(()))) {
        tracing::warn!("no server has confirmed the gateway's last writes: start it again when one can");
    }
}
