//! Running a device's former selves beside it.
//!
//! The latest few are open whenever it is. A device may have moved any number of times, so the others are *visited*: one at a
//! time is opened, brought up to date and closed. That happens after every open, restore and erasure, and once a day, which renews
//! its certificate. A visit that fails is repeated.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seamline_core::Incarnation;
use seamline_core::protocol::Goodbye;
use seamline_core::roll::MOVED_PREFIX;
use seamline_link::Proxy;
use seamline_platform::task::JoinSet;
use seamline_platform::timer::{Instant, timeout};
use tokio::sync::Notify;

use super::{bytes_in, delete, id_of, prepared_folders};
use crate::replica::Tally;
use crate::shell::open::unblocked;
use crate::shell::shared::Shared;
use crate::{Device, Error, Options, StorageError, WaitingFor};

const ALWAYS_OPEN: usize = 4;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const DELIVERY_LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// A visit ends after this, unless the device is still getting somewhere.
const VISIT_TIME: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const DAY_S: u64 = 24 * 60 * 60;

#[derive(Default)]
pub(in crate::shell) struct Formers {
    state: Arc<Mutex<State>>,
    closing: Arc<Notify>,
    task: tokio::sync::Mutex<JoinSet<()>>,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    formers: VecDeque<Former>,
    is_offline: bool,
}

struct Former {
    folder: PathBuf,
    bytes: u64,
    /// Set while it is open.
    device: Option<Device>,
    /// None for one that stays open.
    visits: Option<Visits>,
    /// The incarnation whose root is known to say that it has delivered all.
    excused_in: Option<Incarnation>,
}

struct Visits {
    /// What the last visit that succeeded has dealt with.
    settled: Option<News>,
    /// When the next may begin, or when the one under way did.
    at: Instant,
}

/// What the successor knows of the cluster, as far as a former device must know it too.
#[derive(Clone, Copy, PartialEq, Eq)]
struct News {
    incarnation: Incarnation,
    is_recovering: bool,
    erasures: Option<Tally>,
    day: u64,
}

/// The task that makes visits, and deletes folders.
struct Keeper {
    state: Arc<Mutex<State>>,
    successor: Arc<Shared>,
    proxy: Option<Proxy>,
}

impl Formers {
    /// Opens those of a device that has just been opened. One that is damaged must not keep a till from selling.
    pub async fn open(successor: &Device, options: &Options) -> Result<Self, Error> {
        let (own, directory) = (successor.identity().device, options.directory.clone());
        let measure = |folder: PathBuf| (bytes_in(&folder), folder);
        let list = move || Ok(Vec::from_iter(prepared_folders(&directory, own)?.into_iter().map(measure)));
        let (mut formers, folders) = (Self::default(), unblocked(list).await?);
        let Options { proxy, is_offline, .. } = options.clone();
        lock(&formers.state).is_offline = is_offline;
        let visited = folders.len().saturating_sub(ALWAYS_OPEN);
        for (place, (bytes, folder)) in folders.into_iter().enumerate() {
            let visits = (place < visited).then(|| Visits { settled: None, at: Instant::now() });
            let options = Options { proxy: proxy.clone(), is_offline, ..Options::new(&folder) };
            let device = if visits.is_none() { open(options).await } else { None };
            lock(&formers.state).formers.push_back(Former {
                folder,
                bytes,
                device,
                visits,
                excused_in: None,
            });
        }
        let keeper = Keeper { state: formers.state.clone(), successor: successor.shared().clone(), proxy };
        formers.task.get_mut().spawn(keeper.run(formers.closing.clone()));
        Ok(formers)
    }

    pub fn set_offline(&self, is_offline: bool) {
        let mut state = lock(&self.state);
        state.is_offline = is_offline;
        for former in state.formers.iter().filter_map(|former| former.device.as_ref()) {
            former.set_offline(is_offline).ok();
        }
    }

    /// Waits until each has heard of any restore that its successor has, and has delivered all that it then offers. An old
    /// home may be out of reach for good, so the root's word will do for one whose move the restored backup has.
    pub async fn delivered(&self, successor: &Device) {
        let mut ask_at = Instant::now();
        while let Some((incarnation, keys)) = self.awaited(successor) {
            if ask_at <= Instant::now() {
                ask_at = Instant::now() + LOOK_INTERVAL;
                self.excuse(&keys, incarnation, successor).await;
            }
            successor.pause(DELIVERY_LOOK_INTERVAL).await;
        }
    }

    pub fn are_delivering(&self, successor: &Device) -> bool {
        self.awaited(successor).is_some()
    }

    /// The successor's incarnation, and the keys of the rows that would excuse those that have yet to deliver to it, if any have.
    fn awaited(&self, successor: &Device) -> Option<(Incarnation, Vec<String>)> {
        let incarnation = successor.peek_topology().ok()?.incarnation;
        let state = lock(&self.state);
        let awaited = state.formers.iter().filter(|former| former.is_awaited(incarnation));
        let keys = Vec::from_iter(awaited.map(Former::key));
        (!keys.is_empty()).then_some((incarnation, keys))
    }

    async fn excuse(&self, keys: &[String], incarnation: Incarnation, successor: &Device) {
        let keys = Vec::from_iter(keys.iter().map(String::as_str));
        let fetched = successor.fetch_unordered(successor.root(), &keys, &[]).await;
        for entry in fetched.into_iter().flat_map(|it| it.entries).filter(|it| it.row.is_written()) {
            for former in lock(&self.state).formers.iter_mut().filter(|former| former.key() == entry.key) {
                former.excused_in = Some(incarnation);
            }
        }
    }

    pub async fn close(&self) {
        self.closing.notify_one();
        self.task.lock().await.join_next().await;
        let open = Vec::from_iter(lock(&self.state).formers.iter().filter_map(|it| it.device.clone()));
        for former in open {
            former.close_alone().await;
        }
    }
}

impl Former {
    fn key(&self) -> String {
        format!("{MOVED_PREFIX}{}", id_of(&self.folder))
    }

    fn is_awaited(&self, incarnation: Incarnation) -> bool {
        self.excused_in != Some(incarnation)
            && match (&self.visits, &self.device) {
                (Some(visits), _) => {
                    incarnation.is_restored() && visits.settled.is_none_or(|it| it.incarnation < incarnation)
                }
                (None, device) => {
                    device.as_ref().is_some_and(|it| is_delivering(it, incarnation).unwrap_or(false))
                }
            }
    }
}

impl Keeper {
    /// It is never cancelled by a close, since an open that is under way would then keep its folder locked.
    async fn run(self, closing: Arc<Notify>) {
        while !lock(&self.state).formers.is_empty() {
            let (Ok(()), Ok(is_visiting)) = (self.make_room().await, self.visit().await) else { return };
            let pause = if is_visiting { DELIVERY_LOOK_INTERVAL } else { LOOK_INTERVAL };
            if timeout(pause, closing.notified()).await.is_ok() {
                return;
            }
        }
    }

    /// Deletes the oldest folder while the later edits alone take all the room.
    async fn make_room(&self) -> Result<(), Error> {
        while self.is_oldest_surplus()? {
            // Each drops its own oldest groups too, and so may have shrunk.
            lock(&self.state).formers.iter_mut().for_each(|former| former.bytes = bytes_in(&former.folder));
            if !self.is_oldest_surplus()? {
                break;
            }
            let Some(Former { folder, device, .. }) = lock(&self.state).formers.pop_front() else { break };
            if let Some(device) = device {
                device.close_alone().await;
            }
            tracing::warn!(?folder, "room is short, so the edits from before a move are dropped");
            if let Err(error) = unblocked(move || Ok(delete(&folder).map_err(StorageError::from)?)).await {
                tracing::warn!(%error, "a former device stays");
            }
        }
        Ok(())
    }

    fn is_oldest_surplus(&self) -> Result<bool, Error> {
        let sizes = Vec::from_iter(lock(&self.state).formers.iter().map(|former| former.bytes));
        let Some((_, later)) = sizes.split_first() else { return Ok(false) };
        self.successor.look(|replica| replica.has_no_room_beyond(later.iter().sum()))
    }

    /// Begins or ends a visit, if that is due. Returns whether it should be called again soon.
    async fn visit(&self) -> Result<bool, Error> {
        let (day, now) = (self.successor.now().0.as_secs() / DAY_S, Instant::now());
        let (news, is_online) = self.successor.look(|replica| {
            let (incarnation, is_recovering) = (replica.topology().incarnation, replica.is_recovering());
            let erasures = replica.cleared_erasures()?.filter(|(cleared_in, _)| *cleared_in == incarnation);
            let news = News { incarnation, is_recovering, erasures, day };
            Ok::<_, Error>((news, is_recovering || replica.is_caught_up()))
        })?;
        let next = {
            let state = lock(&self.state);
            let visited = state.formers.iter().enumerate();
            let visited = visited.filter_map(|(place, it)| Some((place, it, it.visits.as_ref()?)));
            let due = visited.filter(|(_, it, visits)| {
                it.device.is_some() || (is_online && visits.settled != Some(news) && visits.at <= now)
            });
            let next = due.min_by_key(|(_, it, visits)| (it.device.is_none(), visits.at));
            next.map(|(place, it, visits)| (place, it.folder.clone(), it.device.clone(), visits.at))
        };
        let Some((place, folder, device, began_at)) = next else { return Ok(false) };
        let is_settled = match device {
            Some(device) => {
                let Some(is_settled) = outcome(&device, news, now - began_at).unwrap_or(Some(false)) else {
                    return Ok(true);
                };
                device.close_alone().await;
                is_settled
            }
            None => {
                match open(Options { proxy: self.proxy.clone(), is_offline: true, ..Options::new(folder) })
                    .await
                {
                    Some(device) => {
                        let mut state = lock(&self.state);
                        device.set_offline(state.is_offline).ok();
                        let former = &mut state.formers[place];
                        former.device = Some(device);
                        former.visits.iter_mut().for_each(|visits| visits.at = now);
                        return Ok(true);
                    }
                    None => true,
                }
            }
        };
        let former = &mut lock(&self.state).formers[place];
        former.device = None;
        for visits in former.visits.iter_mut() {
            visits.settled = if is_settled { Some(news) } else { visits.settled };
            visits.at = if is_settled { now } else { now + RETRY_INTERVAL };
        }
        Ok(true)
    }
}

/// Whether a visit that has taken so long has succeeded, or none if it goes on.
fn outcome(former: &Device, news: News, time: Duration) -> Result<Option<bool>, Error> {
    let has_delivered = !is_delivering(former, news.incarnation)?;
    let cleared = former.shared().look(|replica| replica.cleared_erasures())?;
    // A tally is a sum of hashes, so a later one need not be greater.
    let is_cleared = news.erasures.is_none() || cleared == news.erasures;
    let status = former.status()?;
    let advanced_at = former.shared().look(|replica| Ok::<_, Error>(replica.advanced_at()))?;
    Ok(match status.waiting_for {
        _ if is_discarded(&status) => Some(true),
        Some(WaitingFor::Recovery) if has_delivered => Some(news.is_recovering),
        // A recovery may yet wait for it, once it is reinstated.
        Some(WaitingFor::Reinstatement) if has_delivered && news.is_recovering => Some(false),
        Some(WaitingFor::Reinstatement) | None if has_delivered && is_cleared => Some(true),
        _ => (time > VISIT_TIME && former.shared().now() - advanced_at > VISIT_TIME).then_some(false),
    })
}

async fn open(options: Options) -> Option<Device> {
    let folder = options.directory.clone();
    let opened = Device::open_alone(options).await;
    opened
        .inspect_err(|error| tracing::error!(%error, ?folder, "cannot open the edits from before a move"))
        .ok()
}

fn is_delivering(former: &Device, incarnation: Incarnation) -> Result<bool, Error> {
    let (has_heard, status) = (former.peek_topology()?.incarnation >= incarnation, former.status()?);
    Ok(!is_discarded(&status) && (!has_heard || status.unreceived_groups > 0))
}

fn is_discarded(status: &crate::Status) -> bool {
    status.last_error.as_ref().is_some_and(|it| it.ends_with(&Goodbye::Discarded.to_string()))
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}
