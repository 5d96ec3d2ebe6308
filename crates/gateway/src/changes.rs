//! The stream of changes, as server-sent events.
//!
//! A stream keeps nothing but its position, and reads the feed when its client is ready for more. So a slow client
//! gets fewer, larger events and queues none, and resuming is the same code as carrying on.
//!
//! An event is made from a snapshot, so however long that takes, it holds up neither the recorder nor another stream.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::Stream;
use futures::stream::try_unfold;
use rusqlite::Connection;
use seamline_device::{Device, LiveQuery, Part, Shape};
use seamline_tickets::Roster;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{Mutex, OwnedMutexGuard, RwLock, mpsc, oneshot, watch};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::Gateway;
use super::events::{Lists, Subject, read};
use super::feed::Feed;
use super::followed::Followed;
use super::problem::Problem;
use super::snapshot::{Progress, Snapshot};

const STREAMS_MAX: usize = 32;
/// A new stream that is further behind than so many rows waits for its turn, as one that takes a reset does.
const NEAR_ROWS_MAX: i64 = 10_000;
/// Of rows as the feed keeps them. That is some 500 sales, and 500 kB of JSON.
const PAGE_BYTES: usize = 256 << 10;
/// The feed's syncs share a disk with those of sales, so changes are gathered for this long.
const RECORD_INTERVAL: Duration = Duration::from_millis(20);
const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PURGE_INTERVAL: Duration = Duration::from_secs(1);
/// Enrolments cannot be watched. A namesake that makes a payment is known from that at once.
const ROSTER_INTERVAL: Duration = Duration::from_secs(30);

/// Asks the recorder to say when the feed has all that the view does now.
type CatchUp = mpsc::Sender<oneshot::Sender<()>>;

/// What streams are read from.
pub struct Changes {
    feed: Arc<SharedFeed>,
    recorded: watch::Receiver<()>,
    followed: Followed,
    catch_up: CatchUp,
    /// Each stream holds one.
    readers: Vec<Arc<Mutex<Connection>>>,
}

/// Its locks are taken in the order of its fields.
struct SharedFeed {
    /// Held to make the first event of a stream that is far behind. That takes much memory, so one is made at a time.
    long_turn: Mutex<()>,
    /// Shared by the open snapshots. A purge needs a moment with none.
    snapshots: RwLock<()>,
    feed: Mutex<Feed>,
}

/// Copies the device's changes into the feed.
pub struct Recorder {
    device: Device,
    query: LiveQuery,
    feed: Arc<SharedFeed>,
    recorded: watch::Sender<()>,
    catch_ups: mpsc::Receiver<oneshot::Sender<()>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamQuery {
    #[serde(default)]
    of: Subject,
    after: Option<String>,
    #[serde(default)]
    pages: bool,
}

struct Follower {
    feed: Arc<SharedFeed>,
    recorded: watch::Receiver<()>,
    followed: Followed,
    catch_up: CatchUp,
    subject: Subject,
    is_paged: bool,
    progress: Progress,
    has_begun: bool,
    reader: OwnedMutexGuard<Connection>,
}

impl Changes {
    /// Returns once the feed has all that the view does.
    pub async fn open(device: &Device, path: &Path, shapes: Vec<Shape>) -> Result<(Self, Recorder)> {
        let advice = || format!("cannot use {}. Deleting it only makes streams start over", path.display());
        let followed = Followed { site: device.home(), shapes: shapes.as_slice().into() };
        let feed = Feed::open(path, followed.clone()).with_context(advice)?;
        let readers = (0..STREAMS_MAX).map(|_| Ok(Arc::new(Mutex::new(feed.reader()?))));
        let readers = readers.collect::<Result<_>>().with_context(advice)?;
        let feed = Arc::new(SharedFeed {
            long_turn: Mutex::default(),
            snapshots: RwLock::default(),
            feed: feed.into(),
        });
        let (sender, recorded) = watch::channel(());
        let query = device.live(shapes)?;
        let (catch_up, catch_ups) = mpsc::channel(STREAMS_MAX);
        let mut recorder =
            Recorder { device: device.clone(), query, feed: Arc::clone(&feed), recorded: sender, catch_ups };
        let first = recorder.query.next_part().await?;
        recorder.record(first).await?;
        record_enrolled(device, &feed).await;
        Ok((Self { feed, recorded, followed, catch_up, readers }, recorder))
    }
}

impl Recorder {
    /// Ends only if the device fails.
    pub async fn run(mut self) -> Result<()> {
        let (device, feed, recorded) = (self.device.clone(), Arc::clone(&self.feed), self.recorded.clone());
        let follow_enrolments = async {
            loop {
                sleep(ROSTER_INTERVAL).await;
                record_enrolled(&device, &feed).await;
                recorded.send_replace(());
            }
        };
        let purge = async {
            loop {
                sleep(PURGE_INTERVAL).await;
                if let Err(error) = feed.purge().await {
                    tracing::warn!("erased details stay in the stream's file for now: {error:#}");
                }
            }
        };
        tokio::select! {
            failure = self.follow_rows() => failure,
            never = purge => never,
            never = follow_enrolments => never,
        }
    }

    async fn follow_rows(&mut self) -> Result<()> {
        let mut new_streams = Vec::new();
        loop {
            tokio::select! {
                // New streams go first and all at once, or on a busy gateway each would wait for several intervals.
                biased;
                1.. = self.catch_ups.recv_many(&mut new_streams, STREAMS_MAX) => {
                    if let Some(part) = self.query.next_part_if_changed().await? {
                        self.record(part).await?;
                    }
                    for stream in new_streams.drain(..) {
                        stream.send(()).ok();
                    }
                }
                part = self.query.next_part() => {
                    self.record(part?).await?;
                    sleep(RECORD_INTERVAL).await;
                }
            }
        }
    }

    /// Records the delivery of which this is the first part.
    async fn record(&mut self, mut part: Part) -> Result<()> {
        if part.is_whole {
            self.feed.insist(|feed| feed.record(&part.changes)).await;
        } else {
            let mut spool = self.feed.insist(|feed| feed.spool()).await;
            loop {
                self.feed.insist(|_| spool.add(&part.changes)).await;
                if part.is_whole {
                    break;
                }
                part = self.query.next_part().await?;
            }
            self.feed.insist(move |feed| feed.record(&spool)).await;
        }
        self.recorded.send_replace(());
        Ok(())
    }
}

/// A failure, as with no server, leaves this to the next time.
async fn record_enrolled(device: &Device, feed: &SharedFeed) {
    if let Ok(enrolled) = Roster::fetch(device, device.home()).await {
        feed.with(|feed| feed.record_enrolled(&enrolled)).await.ok();
    }
}

/// A client that reconnects by itself repeats its URL, so the header that it adds is the later position.
pub async fn stream(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    query: Result<Query<StreamQuery>, QueryRejection>,
) -> Result<Sse<impl Stream<Item = Result<Event>>>, Problem> {
    let Query(StreamQuery { of: subject, after, pages }) = query?;
    let last_event =
        headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()).into_owned());
    let position =
        last_event.or(after).map(|token| token.parse()).transpose().map_err(Problem::bad_request)?;
    let Changes { feed, recorded, followed, catch_up, readers } = &gateway.changes;
    let reader = readers.iter().find_map(|reader| Arc::clone(reader).try_lock_owned().ok());
    let follower = Follower {
        feed: Arc::clone(feed),
        recorded: recorded.clone(),
        followed: followed.clone(),
        catch_up: catch_up.clone(),
        subject,
        is_paged: pages,
        progress: Progress::after(position),
        has_begun: false,
        reader: reader.ok_or(Problem::Busy("streams"))?,
    };
    Ok(Sse::new(try_unfold(follower, Follower::next)).keep_alive(KeepAlive::default()))
}

impl Follower {
    /// The first event comes even if it is empty, so that a client can tell when it has caught up. It waits until the
    /// feed has all that the gateway had answered.
    async fn next(mut self) -> Result<Option<(Event, Self)>> {
        if !self.has_begun {
            let (done, is_done) = oneshot::channel();
            self.catch_up.send(done).await?;
            is_done.await?;
        }
        loop {
            self.recorded.mark_unchanged();
            let is_due = !self.has_begun || !self.progress.is_whole();
            let (reset, lists) =
                self.read().await.inspect_err(|error| tracing::warn!("a stream failed: {error:#}"))?;
            if is_due || !self.progress.is_whole() || lists.values().any(|things| !things.is_empty()) {
                self.has_begun = true;
                return Ok(Some((self.event(reset, &lists), self)));
            }
            if self.recorded.changed().await.is_err() {
                return Ok(None);
            }
        }
    }

    async fn read(&mut self) -> Result<(bool, Lists)> {
        let Self { feed, followed, subject, is_paged, progress, reader, .. } = self;
        let is_long = !*is_paged
            && !self.has_begun
            && feed.with_snapshot(reader, |it| it.is_far_from(progress.after, NEAR_ROWS_MAX)).await?;
        let _turn = if is_long { Some(feed.long_turn.lock().await) } else { None };
        let bytes_max = if *is_paged { PAGE_BYTES } else { usize::MAX };
        feed.with_snapshot(reader, |snapshot| read(snapshot, followed, *subject, progress, bytes_max)).await
    }

    /// Only a whole state has a token.
    fn event(&self, reset: bool, lists: &Lists) -> Event {
        let token = self.progress.after.filter(|_| self.progress.is_whole()).map(|it| it.to_string());
        let mut data = format!(r#"{{"token":{},"reset":{reset}"#, json!(token));
        if self.is_paged {
            data += &format!(r#","whole":{}"#, token.is_some());
        }
        data.extend(lists.iter().map(|(field, it)| format!(r#","{field}":[{}]"#, it.join(","))));
        token.into_iter().fold(Event::default(), Event::id).data(data + "}")
    }
}

impl SharedFeed {
    async fn with<T>(&self, work: impl FnOnce(&mut Feed) -> T) -> T {
        let mut feed = self.feed.lock().await;
        block_in_place(|| work(&mut feed))
    }

    /// Repeats some work until the disk takes it.
    async fn insist<T>(&self, mut work: impl FnMut(&mut Feed) -> Result<T>) -> T {
        loop {
            match self.with(&mut work).await {
                Ok(outcome) => return outcome,
                Err(error) => tracing::warn!("the stream of changes is held up: {error:#}"),
            }
            sleep(DISK_RETRY_INTERVAL).await;
        }
    }

    async fn with_snapshot<T>(
        &self,
        reader: &mut Connection,
        work: impl FnOnce(&Snapshot<'_>) -> Result<T>,
    ) -> Result<T> {
        let _open = self.snapshots.read().await;
        let feed = self.feed.lock().await;
        block_in_place(|| {
            let snapshot = feed.snapshot(reader)?;
            drop(feed);
            work(&snapshot)
        })
    }

    async fn purge(&self) -> Result<()> {
        if !self.feed.lock().await.is_purge_due() {
            return Ok(());
        }
        // No snapshot begins while this waits for the open ones, so it first lets the long ones end.
        let _turn = self.long_turn.lock().await;
        let _alone = self.snapshots.write().await;
        self.with(Feed::purge).await
    }
}
