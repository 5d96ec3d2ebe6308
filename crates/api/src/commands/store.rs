//! Groups and reads.

use std::time::Duration;

use seamline_core::codec;
use seamline_device::{Entry, Error, Fetched, Scope, Shape, Spend, Transaction, View};
use seamline_platform::timer::Instant;
use seamline_tickets::before_acting;
use serde_json::json;

use super::{Commands, Reply, done, within};
use crate::failure::Failure;
use crate::request::{Commit, Edit, Fetch, Read};
use crate::show;

impl Commands {
    pub async fn commit(&self, Commit { edits, give_back }: Commit) -> Reply {
        self.follow_reads(&edits).await;
        let commit = self.device.transact(|transaction| {
            for token in &give_back {
                Self::give_back(transaction, token)?;
            }
            self.apply(transaction, &edits)
        });
        Ok(json!({ "group": show::group(commit.await?.dot()) }))
    }

    /// A write replaces a value that is not synced yet only once a read has answered with it. So it waits for the reads of its
    /// keys that were asked for before it.
    pub(super) async fn follow_reads(&self, edits: &[Edit]) {
        if edits.is_empty() {
            return;
        }
        let mut rows = Vec::new();
        for Edit { scope, set, remove, insert, discard, .. } in edits {
            let keys = [set, remove, insert, discard].into_iter().flatten();
            rows.extend(keys.map(|key| self.shape(*scope, key.clone())));
        }
        before_acting(self.reads.follow(&rows, None)).await;
    }

    pub fn give_back(transaction: &mut Transaction<'_>, token: &str) -> Result<(), Failure> {
        parse_spend(token).map(|spend| transaction.refund(&spend))
    }

    pub fn apply(&self, transaction: &mut Transaction<'_>, edits: &[Edit]) -> Result<(), Failure> {
        Ok(self.make_edits(transaction, edits)?)
    }

    pub(super) fn make_edits(&self, transaction: &mut Transaction<'_>, edits: &[Edit]) -> Result<(), Error> {
        for Edit { scope, set, remove, add, insert, discard, value, json, greatest, amount, member } in edits
        {
            let scope = self.scope(*scope);
            if value.is_some() && json.is_some() || *greatest && set.is_none() {
                return Err(Error::InvalidArgument(
                    "set takes either a value or json, and only set takes greatest".into(),
                ));
            }
            let value = value.as_ref().or(json.as_ref());
            match ([set, remove, add, insert, discard], value, amount, member) {
                ([Some(key), None, None, None, None], Some(value), None, None) if *greatest => transaction.put_greatest(scope, key, value.clone()),
                ([Some(key), None, None, None, None], Some(value), None, None) => transaction.put(scope, key, value.clone()),
                ([None, Some(key), None, None, None], None, None, None) => transaction.remove(scope, key),
                ([None, None, Some(key), None, None], None, Some(amount), None) => transaction.add(scope, key, *amount),
                ([None, None, None, Some(set), None], None, None, Some(member)) => transaction.insert_member(scope, set, member),
                ([None, None, None, None, Some(set)], None, None, Some(member)) => transaction.remove_member(scope, set, member),
                _ => Err(Error::InvalidArgument(
                    "an edit is set with a value or json, remove, add with an amount, or insert or discard with a member".into(),
                )),
            }?;
        }
        Ok(())
    }

    pub async fn read(&self, Read { keys, prefixes, digest }: Read) -> Reply {
        let rows =
            keys.iter().map(|it| (it.scope, &it.key)).chain(prefixes.iter().map(|it| (it.scope, &it.prefix)));
        let _place =
            self.reads.begin(rows.map(|(scope, prefix)| self.shape(scope, prefix.clone())).collect());
        let reading = self.device.read_latest(|view| {
            let mut entries = Vec::new();
            for key in &keys {
                entries.extend(view.entry(self.scope(key.scope), &key.key)?);
            }
            for prefix in &prefixes {
                entries.extend(view.scan(self.scope(prefix.scope), &prefix.prefix)?);
            }
            Ok::<_, Error>(entries)
        });
        let mut entries = reading.await?;
        // In the order of a detached read, so that their digests can be compared.
        entries.sort_by(|one, other| (one.scope, &one.key).cmp(&(other.scope, &other.key)));
        entries.dedup();
        Ok(show::rows(&entries, digest))
    }

    pub async fn fetch(&self, Fetch { scope, keys, prefixes, digest }: Fetch) -> Reply {
        let Fetched { entries, pages } = self.fetch_in_order(self.scope(scope), &keys, &prefixes).await?;
        Ok(show::merged(show::rows(&entries, digest), json!({ "pages": pages })))
    }

    /// A fetch that the till learns from.
    pub async fn fetch_in_order(
        &self,
        scope: Scope,
        keys: &[String],
        prefixes: &[String],
    ) -> Result<Fetched, Failure> {
        let [keys, prefixes] = [keys, prefixes].map(|names| Vec::from_iter(names.iter().map(String::as_str)));
        let note = |fetched: Fetched| async {
            self.till.note_fetched(&fetched.entries).await?;
            Ok(fetched)
        };
        self.device.fetch_and(scope, &keys, &prefixes, note).await
    }

    pub async fn sync(&self, with_every_host: bool, timeout: Duration) -> Reply {
        let began_at = Instant::now();
        if with_every_host {
            within(timeout, self.device.sync_with_every_host()).await?;
        } else {
            within(timeout, self.device.sync()).await?;
        }
        self.till.recall_sales(timeout.saturating_sub(began_at.elapsed())).await;
        Ok(done(()))
    }

    pub fn status(&self) -> Reply {
        Ok(show::merged(
            show::status(&self.device.status()?),
            json!({ "holder": self.device.holder().to_string() }),
        ))
    }

    pub async fn revoke(&self, code: &str) -> Reply {
        Ok(json!({ "revoked": self.device.revoke_on_site(code).await?.to_string() }))
    }

    pub fn shape(&self, scope: Option<Scope>, prefix: String) -> Shape {
        Shape::new(self.scope(scope), prefix)
    }
}

/// The rows of several shapes, from one state of the view.
pub fn scan_all<'a>(
    view: &View<'_>,
    shapes: impl IntoIterator<Item = &'a Shape>,
) -> Result<Vec<Entry>, Error> {
    let scans = shapes.into_iter().map(|shape| view.scan(shape.scope, &shape.prefix));
    Ok(scans.collect::<Result<Vec<_>, Error>>()?.into_iter().flatten().collect())
}

fn parse_spend(token: &str) -> Result<Spend, Failure> {
    let spend = hex::decode(token).ok().and_then(|bytes| codec::decode(&bytes).ok());
    spend.ok_or_else(|| Failure::bad_request("give_back takes the tokens in the answer to a spend"))
}
