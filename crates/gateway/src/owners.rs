//! Which of a site's gateways an idempotency key belongs to. A request asks nobody: its own view has the answer.
//!
//! A key belongs to the gateway that has rows under it. A new key belongs to the gateway that has asked, in its [`Notice`], for
//! the longest prefix of it. A gateway that finds another's notice stops taking those keys, lets its requests end, and then writes
//! that it has *heeded* the notice. Its earlier answers are causes of that row, so whoever sees the row sees them, 202s included.
//!
//! A gateway takes no new key until every other has heeded its notice. It looks for the others only once that notice has a receipt,
//! and it has heard all receipts. So of two that start at once, at least one finds the other, and waits for it.
//!
//! Silence excuses nobody, since a gateway that is cut off goes on selling. Nor does a replacement under its name, which inherits
//! its answers and not its notice. Only an operator does, by revoking it or by moving it. A move is announced only once the
//! cut has all the old id's answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use seamline_api::failure::{Code, Failure};
use seamline_core::rights::Enrolment;
use seamline_core::roll::MOVED_PREFIX;
use seamline_core::{DeviceId, codec};
use seamline_device::{Device, Error, Shape, View, Whose};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::problem::Problem;

const PREFIX: &str = "gateway/";
/// Before a gateway's device id. No [escaped] name begins so.
const NOTICE_PREFIX: &str = "gateway/%keys:";
/// Only a disk that was upgraded, and has yet to take any key, lacks this memo.
const NOT_UPGRADED_MEMO: &str = "gateway/%not-upgraded";
const RECEIPT_TIME: Duration = Duration::from_secs(5);

/// The new keys that a gateway asks for.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Bid {
    name: String,
    /// None if another gateway had the prefix that it wanted.
    prefix: Option<String>,
    /// Above that of every bid that it could see, its own too.
    rank: u64,
}

/// What a gateway tells the others.
#[derive(Clone, Serialize, Deserialize)]
struct Notice {
    bid: Bid,
    /// Whether all the others have heeded the bid. One that comes later heeds it before taking any key.
    is_in_force: bool,
    /// The others' bids, whole, so that it goes on heeding one that a restore has taken.
    heeded: BTreeMap<String, Bid>,
}

/// All that have ever started at the site.
#[derive(Default)]
struct Gateways {
    /// [Escaped](escaped). A gateway of an earlier release has only this.
    names: BTreeSet<String>,
    /// By device id.
    notices: BTreeMap<String, Notice>,
}

pub struct Owners {
    device: Device,
    id: String,
    wanted_prefix: String,
    /// What requests go by.
    gateways: Mutex<Arc<Gateways>>,
    /// The devices that it last waited for.
    awaited: Mutex<Vec<String>>,
    /// The gateways' ids that a move has left behind. None until it has asked.
    moved: Mutex<Option<BTreeSet<String>>>,
}

impl Owners {
    /// It must come before the device watches [`Self::own_rows`].
    pub fn new(device: Device, wanted_prefix: String) -> Result<Self, Error> {
        let id = device.identity().device.to_string();
        let (gateways, awaited, moved) = Default::default();
        let owners = Self { device, id, wanted_prefix, gateways, awaited, moved };
        if !owners.device.shapes()?.contains(&owners.own_rows()) {
            owners.device.save_memo(NOT_UPGRADED_MEMO)?;
        }
        Ok(owners)
    }

    /// The rows of all the site's gateways.
    pub fn shape(&self) -> Shape {
        Shape::new(self.device.home(), PREFIX)
    }

    /// One row for each gateway that has started at the site.
    pub fn notices(&self) -> Shape {
        Shape::new(self.device.home(), NOTICE_PREFIX)
    }

    /// The answers of the gateways that have this one's name.
    pub fn own_rows(&self) -> Shape {
        Shape::new(self.device.home(), format!("{PREFIX}{}/", escaped(&self.device.identity().name)))
    }

    /// Fails unless this gateway may act under a key that is new to it. `is_used` says whether a prefix of rows has that key.
    pub fn check(&self, key: &str, is_used: impl Fn(&str) -> Result<bool, Error>) -> Result<(), Problem> {
        let gateways = Arc::clone(&self.gateways.lock().unwrap_or_else(PoisonError::into_inner));
        let own_name = escaped(&self.device.identity().name);
        for name in gateways.names.iter().filter(|name| **name != own_name) {
            if is_used(&format!("{PREFIX}{name}/"))? {
                return Err(Problem::WrongGateway(Some(unescaped(name))));
            }
        }
        match gateways.owner_of(key) {
            Some((id, notice)) if *id == self.id && notice.is_in_force => Ok(()),
            Some((id, _)) if *id == self.id => {
                Err(Failure::new(Code::Unavailable, self.why_it_waits()).into())
            }
            owner => Err(Problem::WrongGateway(owner.map(|(_, notice)| notice.bid.name.clone()))),
        }
    }

    pub fn why_it_waits(&self) -> String {
        match &self.awaited.lock().unwrap_or_else(PoisonError::into_inner)[..] {
            [] => "this gateway takes no new key until the servers have told it of the others".to_owned(),
            awaited => format!(
                "this gateway takes no new key until the gateways {} run this release and have synced. If one is gone for \
                 good, run `seamline cluster revoke` with its id",
                awaited.join(", ")
            ),
        }
    }

    /// Asks for the wanted prefix, unless a gateway of another name has it, and is not gone. No request may be taking a new key.
    pub fn bid(&self) -> Result<(), Error> {
        let (gateways, name) = (self.read()?, self.device.identity().name.clone());
        let mut prefix = Some(self.wanted_prefix.clone());
        if let Some((id, holder)) = self.holder(&gateways)? {
            if *id == self.id {
                return Ok(());
            }
            if holder.bid.name != name {
                tracing::warn!(
                    "the gateway {} has these keys: to take new ones, give this one other --keys",
                    holder.bid.name
                );
                prefix = None;
            }
        }
        let rank = gateways.notices.values().map(|it| it.bid.rank).max().unwrap_or(0).saturating_add(1);
        let heeded = gateways.bids_but(&self.id);
        self.write(&Notice { bid: Bid { name, prefix, rank }, is_in_force: false, heeded })
    }

    /// The gateway that has the wanted prefix, unless it is another that is gone.
    fn holder<'a>(&self, gateways: &'a Gateways) -> Result<Option<(&'a String, &'a Notice)>, Error> {
        let wanted = &self.wanted_prefix;
        match gateways.owner_of(wanted).filter(|(_, notice)| notice.bid.prefix.as_ref() == Some(wanted)) {
            Some((id, _)) if *id != self.id && self.gone()?.contains(id) => Ok(None),
            holder => Ok(holder),
        }
    }

    /// Heeds the others' bids, and puts its own in force if it can. Returns whether that leaves nothing to wait for.
    ///
    /// `requests_ended` must wait for the requests that are under way when it is first polled.
    pub async fn advance(&self, requests_ended: impl Future<Output = ()>) -> Result<bool, Error> {
        let gateways = self.adopt()?;
        let lacks_prefix = gateways.notices.get(&self.id).is_some_and(|own| own.bid.prefix.is_none());
        if lacks_prefix && self.moved.lock().unwrap_or_else(PoisonError::into_inner).is_none() {
            // It may be the successor, under another name, of the gateway that has its prefix.
            self.hear_of_moves(gateways.notices.keys()).await?;
        }
        let (Some(mut own), Some(_)) = (gateways.notices.get(&self.id).cloned(), self.holder(&gateways)?)
        else {
            // A restore has taken its notice, or the gateway that had its prefix has left that.
            requests_ended.await;
            return self.bid().map(|()| false);
        };
        if own.heeded != gateways.bids_but(&self.id) {
            requests_ended.await;
            own.heeded = gateways.bids_but(&self.id);
            self.write(&own)?;
        }
        if own.is_in_force || own.bid.prefix.is_none() {
            return Ok(true);
        }
        // With no edits, this stands for every group so far.
        let so_far = self.device.commit(|_| Ok::<_, Error>(()))?;
        timeout(RECEIPT_TIME, so_far.received()).await.map_err(|_| Error::TimedOut)??;
        // A device may have answered until it was revoked, so the receipts are heard after that.
        let gone = self.gone()?;
        self.device.hear_all_receipts(Whose::GivenByHostsOf(self.device.home())).await?;
        let mut unheeding = self.unheeding(&own.bid).await?;
        unheeding.retain(|id, _| !gone.contains(id));
        let moved = self.hear_of_moves(unheeding.keys()).await?;
        unheeding.retain(|id, _| !moved.contains(id));
        *self.awaited.lock().unwrap_or_else(PoisonError::into_inner) =
            unheeding.iter().map(|(id, name)| format!("{name} ({id})")).collect();
        if unheeding.is_empty() {
            self.write(&Notice { is_in_force: true, ..own })?;
            self.device.save_memo(NOT_UPGRADED_MEMO)?;
            self.adopt()?;
        }
        Ok(unheeding.is_empty())
    }

    /// The names of the gateways that have yet to heed a bid, by device id.
    ///
    /// A gateway of an earlier release heeds nobody. One that has been upgraded has always sold beside those, or beside their
    /// lost disks, and goes on.
    async fn unheeding(&self, bid: &Bid) -> Result<BTreeMap<String, String>, Error> {
        let (gateways, mut others) = (self.read()?, BTreeMap::new());
        let has_notice = |name: &String| gateways.notices.values().any(|it| escaped(&it.bid.name) == *name);
        if !self.is_just_upgraded()? {
            let entries = match self.device.fetch(self.device.home(), &[], &[Enrolment::PREFIX]).await {
                Err(Error::Forbidden(_)) if gateways.names.iter().all(has_notice) => Vec::new(),
                fetched => fetched?.entries,
            };
            let enrolments =
                entries.iter().filter_map(|entry| codec::decode::<Enrolment>(entry.value()?).ok());
            let named =
                enrolments.map(|it| it.identity).filter(|it| gateways.names.contains(&escaped(&it.name)));
            others.extend(named.map(|it| (it.device.to_string(), it.name)));
        }
        others.extend(gateways.notices.iter().map(|(id, notice)| (id.clone(), notice.bid.name.clone())));
        let has_heeded = |id| gateways.notices.get(id).is_some_and(|it| it.heeded.get(&self.id) == Some(bid));
        Ok(others
            .iter()
            .filter(|(id, _)| **id != self.id && !has_heeded(*id))
            .map(|(id, name)| (id.clone(), name.clone()))
            .collect())
    }

    /// Whether its disk is from an earlier release, and has taken no key since.
    pub fn is_just_upgraded(&self) -> Result<bool, Error> {
        Ok(!self.device.peek(|view| view.has_memo(NOT_UPGRADED_MEMO))?)
    }

    /// Has requests go by the gateways as they now are.
    fn adopt(&self) -> Result<Arc<Gateways>, Error> {
        let gateways = Arc::new(self.read()?);
        *self.gateways.lock().unwrap_or_else(PoisonError::into_inner) = Arc::clone(&gateways);
        Ok(gateways)
    }

    fn read(&self) -> Result<Gateways, Error> {
        let mut gateways = self.device.peek(|view| Gateways::read(view, &self.shape()))?;
        for (id, bid) in gateways.notices.get(&self.id).map(|own| own.heeded.clone()).unwrap_or_default() {
            if gateways.notices.get(&id).is_none_or(|notice| notice.bid.rank < bid.rank) {
                gateways.notices.insert(id, Notice { bid, is_in_force: false, heeded: BTreeMap::new() });
            }
        }
        Ok(gateways)
    }

    fn write(&self, notice: &Notice) -> Result<(), Error> {
        let key = format!("{NOTICE_PREFIX}{}", self.id);
        let json = serde_json::to_vec(notice).expect("JSON can be written to memory");
        self.device.commit(|transaction| transaction.put_unrecorded(self.device.home(), &key, json)).map(drop)
    }

    /// The ids that are known to be revoked, or left behind by a move.
    fn gone(&self) -> Result<BTreeSet<String>, Error> {
        let mut gone = self.moved.lock().unwrap_or_else(PoisonError::into_inner).clone().unwrap_or_default();
        gone.extend(self.device.topology()?.revoked.iter().map(DeviceId::to_string));
        Ok(gone)
    }

    /// Returns those of some ids that have announced a move. The view then has all their answers, since a read's answer
    /// follows a cut that is as new.
    async fn hear_of_moves(&self, ids: impl Iterator<Item = &String>) -> Result<BTreeSet<String>, Error> {
        let mut moved = BTreeSet::new();
        for id in ids.filter(|id| id.parse::<DeviceId>().is_ok()) {
            let key = format!("{MOVED_PREFIX}{id}");
            let fetched = self.device.fetch(self.device.root(), &[&key], &[]).await?;
            if fetched.entries.iter().any(|entry| entry.row.is_written()) {
                moved.insert(id.clone());
            }
        }
        self.moved
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .get_or_insert_default()
            .extend(moved.clone());
        Ok(moved)
    }
}

impl Gateways {
    /// It reads only one of the rows under each name. Every gateway has one there from its first start.
    fn read(view: &View<'_>, Shape { scope, prefix }: &Shape) -> Result<Self, Error> {
        let (mut gateways, mut after) = (Self::default(), None);
        while let Some(entry) = view.scan_after(*scope, prefix, after.as_deref(), 1)?.pop() {
            after = Some(entry.key.clone());
            if let Some((name, _)) = entry.key[PREFIX.len()..].split_once('/') {
                gateways.names.insert(name.to_owned());
                after = after.max(Some(format!("{PREFIX}{name}/{}", char::MAX)));
            } else if let Some(id) = entry.key.strip_prefix(NOTICE_PREFIX)
                && let Some(Ok(notice)) = entry.value().map(serde_json::from_slice)
            {
                gateways.notices.insert(id.to_owned(), notice);
            }
        }
        Ok(gateways)
    }

    fn owner_of(&self, new_key: &str) -> Option<(&String, &Notice)> {
        let fits = |bid: &Bid| bid.prefix.as_ref().is_some_and(|prefix| new_key.starts_with(prefix));
        let fitting = self.notices.iter().filter(|(_, notice)| fits(&notice.bid));
        fitting.max_by_key(|(id, Notice { bid, .. })| (bid.prefix.as_ref().map(String::len), bid.rank, *id))
    }

    fn bids_but(&self, id: &str) -> BTreeMap<String, Bid> {
        let others = self.notices.iter().filter(|(other, _)| *other != id);
        others.map(|(other, notice)| (other.clone(), notice.bid.clone())).collect()
    }
}

/// It has no slash, so no gateway's rows are among another's, although `web/eu` begins with `web/`.
fn escaped(name: &str) -> String {
    name.replace('%', "%25").replace('/', "%2F")
}

fn unescaped(name: &str) -> String {
    name.replace("%2F", "/").replace("%25", "%")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_gateways_share_a_key() {
        let (names, prefix_of) =
            (["web", "web/", "web/eu", "web%2Feu", "web%252Feu"], |name| escaped(name) + "/");
        for (one, other) in names.iter().flat_map(|one| names.iter().map(move |other| (one, other))) {
            assert_eq!(prefix_of(one).starts_with(&prefix_of(other)), one == other, "{one} and {other}");
            assert_eq!(unescaped(&escaped(one)), *one);
        }
    }
}
