//! What other devices hold, as far as servers have heard. It is what would be stranded if they never came back.

use std::collections::BTreeMap;

use seamline_core::rights::{Enrolment, Right};
use seamline_core::{HolderId, Scope, codec};

use super::Device;
use crate::{Error, Holding};

impl Device {
    /// For each of some devices with one home, by name, the rights of each of its lives that have no sale or
    /// return on a server. That includes rights which have yet to reach it.
    pub async fn held_by(
        &self,
        home: Scope,
        names: &[String],
    ) -> Result<Vec<BTreeMap<HolderId, Vec<Holding>>>, Error> {
        let mut places = BTreeMap::new();
        for entry in self.fetch(home, &[], &[Enrolment::PREFIX]).await?.entries {
            let Some(Ok(Enrolment { identity, .. })) = entry.value().map(codec::decode) else {
                continue;
            };
            places.extend(
                names.iter().position(|name| *name == identity.name).map(|place| (identity.device, place)),
            );
        }
        let mut held = vec![BTreeMap::<_, Vec<_>>::new(); names.len()];
        for (device, place) in places {
            let entries = self.fetch(home, &[], &[&Right::prefix_of_device(device)]).await?.entries;
            let rights = entries.iter().filter_map(|entry| Right::from_row(&entry.row));
            for (Right { grant, units: granted, seats, .. }, units) in
                rights.filter(|(_, left)| !left.is_empty())
            {
                let seats = granted.iter().zip(seats).filter(|(unit, _)| units.contains(*unit));
                let seats = seats.map(|(_, (label, _))| label).collect();
                let holding = Holding { scope: grant.scope, item: grant.item, units, seats };
                held[place].entry(grant.holder).or_default().push(holding);
            }
        }
        Ok(held)
    }
}
