//! Keeping within the device's role, and being revoked or expired.
//!
//! None of this protects the cluster: the servers check everything again. It protects the app, which learns at
//! commit what a server would say, and so never saves a group that is refused later.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use seamline_core::protocol::Bar;
use seamline_core::{Bytes, Edit, Forbidden, Moment, Permit, Scope, check_edits};

use super::Replica;
use crate::Error;
use crate::storage::{Storage, Table, WriteBatch};

/// Stands for a key that this run has created, and may not write again. The view cannot tell, unless it is watched.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeyHash(u64);

impl KeyHash {
    fn of(scope: Scope, key: &str) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::default().hash_one((scope, key)))
    }
}

impl<S: Storage> Replica<S> {
    /// What the device may do, as last heard.
    pub fn permit(&self) -> Permit<'_> {
        self.topology.permit(&self.identity)
    }

    /// Returns what to add to [`Replica::created`] if the group is committed.
    pub(super) fn check_group(&self, edits: &[Edit]) -> Result<Vec<KeyHash>, Error> {
        check_edits(edits, self.identity.home, &self.topology)?;
        let check_new = |Edit { scope, key, .. }: &Edit| match KeyHash::of(*scope, key) {
            hash if self.created.contains(&hash) => {
                Err(Forbidden::Change(self.identity.role, *scope, key.clone()).into())
            }
            hash => Ok(hash),
        };
        self.permit().check_group(edits)?.into_iter().map(check_new).collect()
    }

    pub(super) fn check_not_barred(&self) -> Result<(), Error> {
        self.bar.map_or(Ok(()), |bar| Err(Error::Barred(bar)))
    }

    /// Forgets the shapes that the role no longer allows, with their rows. This follows each new topology,
    /// and precedes each greeting in case a crash or a full disk came in between.
    pub(super) fn drop_forbidden_shapes(&mut self) -> Result<(), Error> {
        let mut shapes = self.shapes();
        shapes.retain(|shape| self.permit().check_watch(shape.scope, &shape.prefix).is_err());
        shapes.iter().try_for_each(|shape| self.unwatch(shape))
    }

    /// A barred device gets no cuts, so its groups stay in its outbox, and in its own view, after their receipts.
    pub(super) fn deliver_while_barred(&mut self, now: Moment) -> Result<(), Error> {
        match self.session.as_ref().and_then(|session| session.bar) {
            // That server's clock may be wrong, so the others get their say.
            Some(Bar::Expired) if self.received >= self.durability.saved => self.leave(now, Bar::Expired),
            Some(_) => self.upload(now)?,
            None => {}
        }
        Ok(())
    }

    /// Keeps a renewed certificate for the next open. The old one stays good, so losing this costs nothing.
    pub(super) fn store_certificate(&mut self, certificate: &Bytes) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Certificate.key(), certificate);
        self.write(&batch)?;
        self.durability.want_sync();
        Ok(())
    }
}
