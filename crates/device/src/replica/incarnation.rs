//! Following a cluster that was restored from a backup.
//!
//! The device has seen a future that the cluster has lost. Its bookmark names a cut that will never come, and its
//! rights are to units that are now frozen. So it gives up both, in one write, and takes a new holder id. It goes on
//! showing its old view until the first cut replaces that, and it keeps its outbox, every group of which is uploaded.
//!
//! Those groups are *late*: earlier ones of their runs may be lost, so servers merge them with more care and at more
//! cost. To put an end to that, the device begins a new run.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use seamline_core::rights::{RETURN_PREFIX, Return, Right};
use seamline_core::{Edit, HolderId, LifeId, Moment, Op, RunId, Shape, Topology, Units, WriterId, codec};

use super::outbox::{Outbox, Queued};
use super::{Replica, Signal};
use crate::Error;
use crate::storage::{self, Storage, Table, WriteBatch};

/// Few enough that they fit a group, however scattered their units.
const NOTICES_PER_GROUP: usize = 64;

impl<S: Storage> Replica<S> {
    /// Takes the topology of a later incarnation. The session must end afterwards.
    pub(super) fn follow_restore(&mut self, now: Moment, topology: Topology) -> Result<(), Error> {
        for notices in self.late_sales()?.chunks(NOTICES_PER_GROUP) {
            self.append(now, (), notices.to_vec(), WriteBatch::default(), false)?;
        }
        let mut life = self.life.advanced();
        life.id = LifeId(self.random.random());
        let holder = HolderId::of_life(self.identity.device, life.id);

        let (mut shapes, mut batch) = (self.shapes.clone(), WriteBatch::default());
        shapes.find(&self.rights_shape()).into_iter().for_each(|id| shapes.remove(id, &mut batch));
        shapes.add(Shape::new(self.identity.home, Right::prefix(holder)), Duration::ZERO, &mut batch);
        shapes.discard_staged(&mut batch);
        batch.delete(Table::Bookmark.key());
        batch.put(Table::Life.key(), &life);
        batch.put(Table::Topology.key(), &topology);
        let late_runs: Vec<_> = self.outbox.runs().collect();
        batch.put(Table::LateRuns.key(), &late_runs);
        let (_, overlay) = Outbox::load(&self.storage, &shapes)?;
        self.write(&batch)?;

        (self.life, self.holder, self.shapes, self.overlay) = (life, holder, shapes, overlay);
        (self.run, self.sequence, self.late_runs) = (RunId(self.random.random()), 0, late_runs);
        self.writer = WriterId::of_run(self.identity.device, self.run);
        // Receipts were for disks that are gone.
        (self.shown, self.received) = (None, self.outbox.covered);
        // No power cut must undo this once a server has heard of the new holder.
        self.durability.begin_again(life.witness);
        self.dialer.set_hosts(&self.identity, &topology);
        self.topology = topology;
        self.signal(Signal::Shapes);
        self.reread_rights(now).inspect_err(|error| self.stop(now, error.to_string()))
    }

    /// Tells the seams what the outbox's sales sold. They see no spends, and may not know of these grants.
    fn late_sales(&self) -> Result<Vec<Edit>, Error> {
        let mut sold = BTreeMap::<String, Units>::new();
        storage::for_each(&self.storage, Table::Outbox, 1..u64::MAX, |_, group: Queued| {
            for Edit { key, op, .. } in group.edits {
                match op {
                    Op::Spend(spent) => {
                        let units = sold.entry(key).or_default();
                        *units = &*units | &spent;
                    }
                    Op::Write { value, .. } if key.starts_with(RETURN_PREFIX) => {
                        if let Ok(refund) = codec::decode::<Return>(&value) {
                            sold.entry(refund.grant.right_key()).and_modify(|it| *it = &*it - &refund.units);
                        }
                    }
                    _ => {}
                }
            }
        })?;
        let (view, home, mut notices) = (self.view(), self.identity.home, Vec::new());
        for (key, units) in sold.into_iter().filter(|(key, units)| !units.is_empty() && view.holds(home, key))
        {
            let right = Right::from_row(&view.row(home, &key)?);
            notices.extend(right.map(|(right, _)| Return::late_sale(right.grant, units).edit()));
        }
        Ok(notices)
    }
}
