//! The other gateways of a site, one of which may have had the first try of a request.
//!
//! Each gateway keeps its answers under its own name, and watches those of all. Before it acts under a key that is new to it,
//! it hears every receipt, and so finds every answer that a sibling gave with 200. A gateway that is cut off must go on
//! selling what it holds, so once it has tried for [`HEARING_TIME`], it goes by the hosts that it can reach until it succeeds.
//!
//! A hearing that finds no sibling is a [lease](LEASE_TIME), during which requests wait for no other. A new gateway waits
//! that long after the servers have its first row, so it answers nothing while another still takes itself to be alone.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use seamline_core::{Format, ServerId};
use seamline_device::{Device, Error, Shape, View, Whose};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const PREFIX: &str = "gateway/";
/// Long enough for the device to leave a server that has failed.
const HEARING_TIME: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a request waits for the hosts, while not every receipt can be heard.
const CONSULTING_TIME: Duration = Duration::from_secs(1);
/// How long the one server that can be spared is waited for.
const LAST_SERVER_TIME: Duration = Duration::from_millis(200);
/// For so long after a hearing began, no gateway that it did not find has served.
const LEASE_TIME: Duration = Duration::from_secs(2);
/// Two machines' clocks may run at different rates.
const LEASE_SLACK: Duration = Duration::from_millis(200);

/// Requests share their hearings, which a task of its own makes.
pub struct Siblings {
    device: Device,
    wanted: watch::Sender<()>,
    /// When the last hearing that is over began.
    heard: watch::Receiver<Instant>,
}

/// The answers of all the home's gateways, unless the role may not read those.
pub fn shape(device: &Device) -> Result<Option<Shape>, Error> {
    let may_watch = device.topology()?.permit(device.identity()).check_watch(device.home(), PREFIX).is_ok();
    Ok(may_watch.then(|| Shape::new(device.home(), PREFIX)))
}

impl Siblings {
    pub fn new(device: Device) -> Self {
        let (wanted, wishes) = watch::channel(());
        let (hearings, heard) = watch::channel(Instant::now());
        tokio::spawn(listen(device.clone(), wishes, hearings));
        Self { device, wanted, heard }
    }

    /// The prefixes of the siblings' answers, which it first brings up to date.
    pub async fn prefixes(&self, own: &Shape) -> Result<Vec<String>, Error> {
        let known = || self.device.peek(|view| prefixes_in(view, own));
        let (asked_at, mut heard) = (Instant::now(), self.heard.clone());
        let age = heard.borrow().elapsed();
        if age < LEASE_TIME && known()?.is_empty() {
            if age > LEASE_TIME / 2 {
                self.wanted.send_replace(());
            }
            return Ok(Vec::new());
        }
        self.wanted.send_replace(());
        heard.wait_for(|&began_at| began_at >= asked_at).await.ok();
        known()
    }

    /// Must come between the servers' showing a new gateway's first row, and its first answer.
    pub async fn outwait_leases(&self, own: &Shape) -> Result<(), Error> {
        let is_alone = |view: &View<'_>| {
            Ok::<_, Error>(view.holds(own.scope, PREFIX) && prefixes_in(view, own)?.is_empty())
        };
        if !self.device.peek(is_alone)? {
            sleep(LEASE_TIME + LEASE_SLACK).await;
        }
        Ok(())
    }
}

async fn listen(device: Device, mut wanted: watch::Receiver<()>, heard: watch::Sender<Instant>) {
    while wanted.changed().await.is_ok() {
        let making_do = async {
            sleep(HEARING_TIME).await;
            wanted.mark_changed();
            while wanted.changed().await.is_ok() {
                let began_at = Instant::now();
                let hosts = device.topology().map(|it| it.hosts(device.home())).unwrap_or_default();
                timeout(CONSULTING_TIME, consult(&device, hosts)).await.ok();
                heard.send_replace(began_at);
            }
        };
        let first_try_at = Instant::now();
        tokio::select! {
            began_at = hear(&device) => heard.send_modify(|last| *last = began_at.max(*last)),
            () = making_do => return,
        }
        if first_try_at.elapsed() >= HEARING_TIME {
            // A consultation may have been cut short.
            wanted.mark_changed();
        }
    }
}

/// Tries until it has heard every receipt, and returns when that try began.
async fn hear(device: &Device) -> Instant {
    let try_once = async || {
        if device.format()? < Format::V35 {
            return consult(device, device.topology()?.servers.into_keys().collect()).await;
        }
        device.hear_all_receipts(Whose::DevicesOf(device.home())).await
    };
    loop {
        let began_at = Instant::now();
        if try_once().await.is_ok() {
            return began_at;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Catches up with some servers, and fails unless all but one answer.
async fn consult(device: &Device, servers: Vec<ServerId>) -> Result<(), Error> {
    let mut needed = servers.len().saturating_sub(1).max(1);
    let mut answers = FuturesUnordered::from_iter(servers.into_iter().map(|it| device.catch_up_with(it)));
    while needed > 0 {
        needed -= usize::from(answers.next().await.ok_or(Error::Offline)?.is_ok());
    }
    timeout(LAST_SERVER_TIME, answers.next()).await.ok();
    Ok(())
}

/// Every gateway has a row from its first start.
fn prefixes_in(view: &View<'_>, own: &Shape) -> Result<Vec<String>, Error> {
    let (mut prefixes, mut after) = (Vec::new(), None);
    while view.holds(own.scope, PREFIX)
        && let Some(entry) = view.scan_after(own.scope, PREFIX, after.as_deref(), 1)?.pop()
    {
        let prefix = entry.key[PREFIX.len()..].split_once('/').map(|(name, _)| format!("{PREFIX}{name}/"));
        let end = prefix.as_ref().map(|prefix| format!("{prefix}{}", char::MAX));
        after = end.max(Some(entry.key));
        prefixes.extend(prefix.filter(|prefix| *prefix != own.prefix));
    }
    Ok(prefixes)
}
