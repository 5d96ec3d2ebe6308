//! Handing back at the app's call: one item, or everything at the end of a shift.
//!
//! A call that fails must leave the till as it was. So the wallet first drafts all that is to be written, and changes nothing.
//! The replica writes that in one batch, and only then does the wallet hear of it.

use std::collections::BTreeMap;

use seamline_core::rights::Grant;
use seamline_core::{Scope, Units, spelling};

use super::{Cancellation, EditLists, ItemId, Wallet, given_up_key, into_groups, plan_key};
use crate::storage::{Table, WriteBatch};

/// What the app gives up.
pub(crate) enum GivenUp {
    /// One item, in each spelling of its name.
    Item(Vec<ItemId>),
    /// Every item, and whatever is granted later for a claim so far.
    Shift,
}

impl GivenUp {
    pub fn item(scope: Scope, item: &str) -> Self {
        let names = [item.to_owned()].into_iter().chain(spelling::others(item));
        Self::Item(names.map(|name| (scope, name)).collect())
    }

    fn has(&self, scope: Scope, item: &str) -> bool {
        match self {
            Self::Item(spellings) => spellings.iter().any(|it| it.0 == scope && it.1 == item),
            Self::Shift => true,
        }
    }
}

impl Wallet {
    /// The groups that hand back the unsold units, and the records to write with them. Call [`Self::note_given_up`] once all
    /// of that is written, and before anything else.
    pub fn draft_giving_up(&self, given_up: &GivenUp) -> (EditLists, WriteBatch) {
        let (holdings, mut batch) = (&self.till.holdings, WriteBatch::default());
        if matches!(given_up, GivenUp::Shift) {
            batch.put(Table::ShiftEnd.key(), &self.till.next_claim().0);
            batch.put(Cancellation::key(), &true);
        }
        for item in self.till.demand.planned().filter(|(scope, name)| given_up.has(*scope, name)) {
            batch.delete(plan_key(item));
        }
        let unwanted = holdings.reserved_and_unwanted(|grant| given_up.has(grant.scope, &grant.item));
        batch.put(given_up_key(), &unwanted);

        // The holds that are under way will be refused, so their units go back too.
        let mut of_holds = BTreeMap::<&Grant, Units>::new();
        for spend in self.till.taken_by_waiting_holds() {
            let units = of_holds.entry(&spend.grant).or_default();
            *units = &*units | &spend.units;
        }
        let edits = self.grants_of(given_up).flat_map(|grant| {
            let units = of_holds.remove(grant).unwrap_or_default();
            holdings.hand_back_edits_with(self.holder.home(), grant, &units)
        });
        (into_groups(holdings, edits), batch)
    }

    /// Drops the forecasts, refuses the holds that are under way, and has reserved units follow once they are let go.
    pub fn note_given_up(&mut self, given_up: GivenUp) {
        let shift_began = self.till.next_claim().0;
        self.till.refuse_holds(|(scope, name)| given_up.has(*scope, name));
        self.till.forget_demand(|(scope, name)| given_up.has(*scope, name));
        for grant in Vec::from_iter(self.grants_of(&given_up).cloned()) {
            self.till.holdings.disown(&grant);
        }
        match given_up {
            GivenUp::Item(spellings) => {
                spellings.into_iter().for_each(|item| *self.hand_backs.entry(Some(item)).or_default() += 1);
            }
            GivenUp::Shift => {
                self.till.holdings.begin_shift(shift_began);
                self.is_in_shift = false;
                *self.hand_backs.entry(None).or_default() += 1;
            }
        }
    }

    fn grants_of(&self, given_up: &GivenUp) -> impl Iterator<Item = &Grant> {
        let grants = self.till.holdings.keys().filter_map(|key| self.till.holdings.grant(key));
        grants.filter(|grant| given_up.has(grant.scope, &grant.item))
    }
}
