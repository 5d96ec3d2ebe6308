//! A server's routers, and which of them have anything to do.
//!
//! There is one for each seam of the cluster, and a turn concerns one or two. So a router *rests* from the end of a poll until
//! its next timer. Nothing can change it meanwhile, since the only ways to a mutable router end its rest.

use std::collections::BTreeMap;

use seamline_core::{Moment, Scope};

use super::clients::Client;
use super::router::Router;

#[derive(Default)]
pub(super) struct Roster(BTreeMap<Scope, Place>);

struct Place {
    rests_until: Moment,
    /// When it wanted a poll, as of its last.
    due_at: Option<Moment>,
    router: Box<Router<Client>>,
}

impl Place {
    fn stir(&mut self) -> &mut Router<Client> {
        self.rests_until = Moment::default();
        &mut self.router
    }
}

impl Roster {
    pub fn get(&self, scope: &Scope) -> Option<&Router<Client>> {
        self.0.get(scope).map(|place| &*place.router)
    }

    pub fn get_mut(&mut self, scope: &Scope) -> Option<&mut Router<Client>> {
        self.0.get_mut(scope).map(Place::stir)
    }

    pub fn open(&mut self, scope: Scope, new: impl FnOnce() -> Router<Client>) -> &mut Router<Client> {
        let new = || Place { rests_until: Moment::default(), due_at: None, router: Box::new(new()) };
        self.0.entry(scope).or_insert_with(new).stir()
    }

    pub fn values(&self) -> impl Iterator<Item = &Router<Client>> {
        self.0.values().map(|place| &*place.router)
    }

    /// Those that may have something to do.
    pub fn busy(&mut self, now: Moment) -> impl Iterator<Item = (Scope, &mut Router<Client>)> {
        let awake = self.0.iter_mut().filter(move |(_, place)| place.rests_until <= now);
        awake.map(|(&scope, place)| (scope, &mut *place.router)).filter(|(_, router)| !router.is_idle())
    }

    /// Ends a poll, and returns when a router next wants one.
    pub fn rest(&mut self, has_leases: bool, now: Moment) -> Option<Moment> {
        for Place { rests_until, due_at, router } in self.0.values_mut().filter(|it| it.rests_until <= now) {
            *rests_until = router.rests_until();
            *due_at = router.due_at().into_iter().chain(router.renewal_at().filter(|_| has_leases)).min();
        }
        self.0.values().filter_map(|place| place.due_at).min()
    }
}
