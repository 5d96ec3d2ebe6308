//! Hints, as an app uses them: what a site's devices tell each other directly, with no server.
//!
//! A hint is left as a memo in its group's own write. So it is saved with the group or not at all, at no further cost, and
//! [`super::liaison`] passes it on only then.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use seamline_core::limits::KEY_BYTES_MAX;
use seamline_core::{DeviceId, Edit, Op, Scope, codec, key, register};
use seamline_nearby::shell::{Neighbourhood, Standing};
use seamline_nearby::{BadRevocation, CHANNELS_MAX, HINT_BYTES_MAX, Heard, Hint, read_revocation_code};
use tokio::sync::{Notify, mpsc, watch};

use super::Device;
use super::past_hints::TopicOf;
use crate::{Error, StorageError, Transaction};

/// What the names of the memos start with.
pub(super) const MEMO_PREFIX: &str = "$hint/";

pub(super) const FORGOTTEN_HINTS: &str = "this device has heard more from its neighbours than it can hold, and has dropped the \
     oldest: until it syncs, it may admit a ticket again, or repeat a neighbour's refund";

/// What an app's calls share with the tasks that talk to the neighbours.
pub(super) struct Nearby {
    pub neighbourhood: Arc<Neighbourhood>,
    pub standing: watch::Receiver<Standing>,
    /// How many hints this run has drafted. A draft whose transaction failed has no memo.
    pub drafts: AtomicU64,
    pub poke_publisher: Notify,
    pub new_topology: Notify,
    /// Those that the app has joined in this run. They are kept here too, so that no sale waits for the mesh's lock.
    channels: Mutex<BTreeSet<String>>,
    past_requests: mpsc::Sender<TopicOf>,
    run: u64,
}

impl Nearby {
    pub fn new(neighbourhood: Arc<Neighbourhood>, past_requests: mpsc::Sender<TopicOf>) -> Self {
        let (drafts, poke_publisher, new_topology, channels) = Default::default();
        Self {
            standing: neighbourhood.standing(),
            neighbourhood,
            drafts,
            poke_publisher,
            new_topology,
            channels,
            past_requests,
            run: rand::random(),
        }
    }

    /// No name is a prefix of another.
    pub fn memo_name(&self, draft: u64) -> String {
        format!("{MEMO_PREFIX}{:016x}/{draft:016x}", self.run)
    }

    /// Publishes a hint of this device's, unless the mesh has it already.
    pub fn publish_once(&self, device: DeviceId, hint: &Hint) {
        self.neighbourhood.call(|mesh, _| {
            if !mesh
                .hints(&hint.topic)
                .iter()
                .any(|heard| heard.author.device == device && heard.hint == *hint)
            {
                mesh.publish(hint);
            }
        });
    }

    fn has_channel(&self, fits: impl Fn(&String) -> bool) -> bool {
        self.channels.lock().unwrap_or_else(PoisonError::into_inner).iter().any(fits)
    }
}

impl Device {
    /// Takes part in the hints about the home's rows under a prefix, such as `"locker/"`, also after a restart.
    ///
    /// A device that watches any of those rows then gets all such hints, and another carries them for its neighbours if its
    /// role may read the prefix. Without [`crate::Options::nearby`] this does nothing.
    pub fn join_channel(&self, prefix: &str) -> Result<(), Error> {
        if prefix.is_empty() || prefix.len() > KEY_BYTES_MAX || key::is_system(prefix) {
            return Err(Error::InvalidArgument(
                "a channel is a prefix of an app's keys, such as \"gate/\"".into(),
            ));
        }
        let Some(nearby) =
            self.among_neighbours().filter(|nearby| !nearby.has_channel(|joined| joined == prefix))
        else {
            return Ok(());
        };
        if !nearby.neighbourhood.call(|mesh, _| mesh.join(prefix)) {
            return Err(Error::InvalidArgument(format!(
                "a device has at most {CHANNELS_MAX} channels, and none is a prefix of another: {prefix:?} does not fit"
            )));
        }
        nearby.channels.lock().unwrap_or_else(PoisonError::into_inner).insert(prefix.to_owned());
        Ok(())
    }

    /// Like [`Self::join_channel`], and tells the neighbours of the registers that earlier runs wrote, with `nearby` or without.
    /// `topic_of` takes the scope, key and value of each, and gives its topic if it is to be hinted.
    pub fn join_channel_with_past(&self, prefix: &str, topic_of: TopicOf) -> Result<(), Error> {
        let joining = self.among_neighbours().filter(|nearby| !nearby.has_channel(|joined| joined == prefix));
        self.join_channel(prefix)?;
        joining.inspect(|nearby| _ = nearby.past_requests.try_send(topic_of));
        Ok(())
    }

    /// Has the device get all the hints of a channel that it has joined, for this run, although it watches none of those rows.
    /// Its role must read the prefix.
    pub fn listen_to_channel(&self, prefix: &str) {
        if let Some(nearby) = self.among_neighbours() {
            nearby.neighbourhood.call(|mesh, _| mesh.listen(prefix));
        }
    }

    /// Tells the site's other devices of the registers that a transaction has so far written under `topic` in the home, once
    /// its group is saved. Call it inside the transaction. Nothing ever waits for it.
    ///
    /// Returns whether there will be a hint. There is none without [`crate::Options::nearby`], outside the
    /// [channels](Self::join_channel) that this run has joined, or for no rows or over [`HINT_BYTES_MAX`] of them.
    ///
    /// ```no_run
    /// # async fn example(device: seamline_device::Device) -> Result<(), seamline_device::Error> {
    /// device.join_channel("locker/")?;
    /// let take_if_free = |tx: &mut seamline_device::Transaction<'_>| {
    ///     let is_free = tx.scan(device.home(), "locker/12/")?.is_empty() && device.hints("locker/12/").is_empty();
    ///     if is_free {
    ///         tx.put(device.home(), "locker/12/ada", "until six")?;
    ///         device.hint(tx, "locker/12/");
    ///     }
    ///     Ok::<_, seamline_device::Error>(is_free)
    /// };
    /// device.transact(take_if_free).await?;
    /// # Ok(()) }
    /// ```
    pub fn hint(&self, transaction: &mut Transaction<'_>, topic: &str) -> bool {
        self.hint_from(transaction, self.home(), topic)
    }

    /// Like [`Self::hint`], for the registers in any scope. Neighbours are not told which, and take the hint only if the
    /// device's role could write those keys in its home.
    pub fn hint_from(&self, transaction: &mut Transaction<'_>, from: Scope, topic: &str) -> bool {
        let Some(nearby) = self.nearby() else { return false };
        let rows = transaction.edits().iter().filter_map(|Edit { scope, key, op }| {
            let Op::Write { value, .. } = op else { return None };
            let rest = key.strip_prefix(topic).filter(|_| *scope == from)?;
            Some((rest.to_owned(), value.slice_ref(register::value_of(value))))
        });
        let hint = Hint { topic: topic.to_owned(), rows: rows.collect() };
        let is_fit = !hint.rows.is_empty()
            && codec::encoded_len(&hint) <= HINT_BYTES_MAX
            && nearby.has_channel(|channel| topic.starts_with(channel));
        if is_fit {
            transaction.memo_with(&nearby.memo_name(nearby.drafts.fetch_add(1, Ordering::Relaxed)), &hint);
            nearby.poke_publisher.notify_one();
        }
        is_fit
    }

    /// The hints that the device holds of exactly this topic, its own included. It may be called inside a transaction.
    ///
    /// A hint is no row. Its group may never arrive, its causes may be missing, and it stays for a day after its rows have
    /// come. So let a row win over a hint of the same key.
    pub fn hints(&self, topic: &str) -> Vec<Heard> {
        self.nearby().map(|nearby| nearby.neighbourhood.hints(topic)).unwrap_or_default()
    }

    /// Where the device takes its neighbours' calls. None without [`crate::Options::nearby`].
    pub fn nearby_address(&self) -> Option<std::net::SocketAddr> {
        self.nearby()?.neighbourhood.address()
    }

    /// None also if the mesh only holds what earlier runs have heard.
    fn among_neighbours(&self) -> Option<&Nearby> {
        self.nearby_address().and(self.nearby())
    }

    /// Takes the code that `seamline cluster revoke --on-site` prints, and once that is saved returns whom it revokes. It
    /// needs no server.
    ///
    /// It holds on this device at once, spreads to the site's other devices, and goes to the servers with the first of
    /// them that has one.
    pub async fn revoke_on_site(&self, code: &str) -> Result<DeviceId, Error> {
        let invalid = |error: BadRevocation| Error::InvalidArgument(error.to_string());
        let revocation = read_revocation_code(code).map_err(invalid)?;
        let nearby = self.among_neighbours().ok_or_else(|| {
            Error::InvalidArgument(
                "this device talks to no neighbours: open it with the option `nearby`".into(),
            )
        })?;
        let device = revocation.device;
        nearby.neighbourhood.call(|mesh, _| mesh.revoke(revocation)).map_err(invalid)?;
        nearby.neighbourhood.sync().await.map_err(StorageError::from)?;
        Ok(device)
    }
}
