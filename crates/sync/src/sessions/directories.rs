//! Where each site's devices take their neighbours' calls, for networks that drop multicast.
//!
//! It is kept only in memory, and only of the devices that have checked in at this server. They do so every minute, and tell
//! each other of the rest.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use seamline_cluster::{Current, SessionId};
use seamline_core::nearby::{CheckIn, Contact, Directory, Interest};
use seamline_core::protocol::ToDevice;
use seamline_core::{DeviceId, Edit, Identity, Moment, Op, Revocation, Scope, codec};
use seamline_store::disk::Result;

use super::{Phase, Sessions};
use crate::access::Clerk;

/// How many devices of each interest one answer names.
const SAMPLE_DEVICES: usize = 12;
/// An entry stays for this long after its device last checked in, and at most twice that.
const MEMORY: Duration = Duration::from_secs(5 * 60);

#[derive(Default)]
pub(super) struct Directories {
    entries: BTreeMap<(Scope, Interest, DeviceId), (Vec<SocketAddr>, Moment)>,
    /// Where the next sample begins. Ids are random, so the devices that follow any id are a random sample.
    cursor: u64,
    swept_at: Moment,
}

impl Sessions {
    pub(super) fn on_check_in(&mut self, id: SessionId, check_in: CheckIn, current: &Current) -> Result<()> {
        let session = &self.sessions[&id];
        if matches!(session.phase, Phase::Open(_)) {
            let directory =
                self.directories.check_in(&session.identity, check_in, &mut self.uploads.clerk, current)?;
            self.outbox.tell_device(id, ToDevice::Directory(directory));
        }
        Ok(())
    }
}

impl Directories {
    /// Notes where a device is, takes the revocations that it has heard on site, and answers it.
    fn check_in(
        &mut self,
        &Identity { device, home, .. }: &Identity,
        CheckIn { addresses, interest, revocations }: CheckIn,
        clerk: &mut Clerk,
        current: &Current,
    ) -> Result<Directory> {
        if current.now - self.swept_at >= MEMORY {
            self.swept_at = current.now;
            self.entries.retain(|_, (_, heard_at)| current.now - *heard_at < MEMORY);
        }
        let mut directory = Directory::default();
        // The golden ratio's share of all ids, which spreads the samples evenly.
        self.cursor = self.cursor.wrapping_add(0x9e37_79b9_7f4a_7c15);
        for interest in [Interest::Bystander, Interest::Relay, Interest::Listener] {
            self.entries.remove(&(home, interest, device));
            directory.contacts.extend(self.sample(home, interest));
        }
        self.entries.insert((home, interest, device), (addresses, current.now));

        let rulings = &current.cluster_map.placement.rulings;
        for revocation in revocations {
            if rulings.has_revocation(revocation.device, revocation.number) {
                directory.delivered.push((revocation.device, revocation.number));
            } else {
                keep(&revocation, clerk, current)?;
            }
        }
        directory.lifted = rulings.lifted().collect();
        Ok(directory)
    }

    fn sample(&self, home: Scope, interest: Interest) -> impl Iterator<Item = Contact> {
        let at = |id| (home, interest, DeviceId(id));
        let entries = self
            .entries
            .range(at(self.cursor)..=at(u64::MAX))
            .chain(self.entries.range(at(0)..at(self.cursor)));
        entries.take(SAMPLE_DEVICES).flat_map(|(&(_, interest, device), (addresses, _))| {
            addresses.iter().map(move |&address| Contact { device, address, interest })
        })
    }
}

/// Writes a revocation as an operator's call would. But a device chooses when to bring one, so that must not replace
/// another that the root's seam has yet to take in. The device brings it again.
fn keep(revocation: &Revocation, clerk: &mut Clerk, current: &Current) -> Result<()> {
    let scope = current.topology.root;
    let key = Revocation::key(revocation.device);
    if !current.state.hosts(scope) {
        return Ok(());
    }
    let row = current.state.row(scope, &key)?;
    let rulings = &current.cluster_map.placement.rulings;
    if Revocation::all_of_row(&row).all(|kept| rulings.has_revocation(kept.device, kept.number)) {
        let op = Op::Write { replaces: row.dots(), value: codec::encode(revocation).into() };
        clerk.note.get_or_insert(Edit { scope, key, op });
    }
    Ok(())
}
