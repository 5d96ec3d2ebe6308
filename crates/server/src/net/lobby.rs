//! Where callers wait until they have proved who they are. Each holds a file, so their number has a bound.
//!
//! A port that stopped accepting when its lobby was full could be shut by anyone with idle sockets. So it always
//! accepts, and a full lobby decides who leaves:
//!
//! 1. The oldest caller from the address that has the most places leaves, if that address has more than its share.
//!    So one address may use the whole lobby, as a site behind one NAT does, but only while nobody else wants it.
//! 2. Otherwise that caller leaves only after [`GRACE`], and until then the newcomer is turned away. If newcomers
//!    always won, a crowd of honest devices would end each other's handshakes, and none might finish.
//!
//! Other servers also have a few places that are kept for their addresses, outside the bound.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// Time for a handshake over a slow link, at a server that is busy with thousands of them.
const GRACE: Duration = Duration::from_secs(3);
/// A peer starts two dials a second, and gives each ten seconds.
const KEPT_PLACES: usize = 32;
/// Callers must wait here and not in the kernel, which knows only their order. So accepting outpaces the handshakes.
const ACCEPTED_AT_ONCE: u64 = 16;
/// Accepting fails for want of descriptors, and would fail again at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The unidentified callers of one port. Clones are the same lobby.
#[derive(Clone)]
pub(crate) struct Lobby(Arc<Mutex<Places>>);

/// One caller's place. Dropping it frees the place.
pub(crate) struct Place {
    lobby: Lobby,
    source: Source,
    ticket: Ticket,
    on_loss: oneshot::Receiver<Infallible>,
}

/// An IPv4 address, or an IPv6 network, since one host can have all the addresses of that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Source(IpAddr);

/// Callers are numbered as they arrive.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket(u64);

struct Waiter {
    arrived_at: Instant,
    /// Dropping this tells the caller's task to hang up.
    _on_loss: oneshot::Sender<Infallible>,
}

#[derive(Default)]
struct Places {
    capacity: usize,
    last_ticket: u64,
    /// The places that are taken of the capacity, and how many they are. No source is without one.
    shared: BTreeMap<Source, BTreeMap<Ticket, Waiter>>,
    shared_count: usize,
    /// Those sources, by their number of places and then by their oldest. The last is the first to lose one.
    ranking: BTreeSet<(usize, Reverse<Ticket>, Source)>,
    /// The sources of servers, each with the kept places that it is using.
    kept: BTreeMap<Source, BTreeMap<Ticket, Waiter>>,
}

impl Lobby {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Places { capacity, ..Places::default() })))
    }

    /// Keeps places for an address at which there is a server.
    pub fn keep_places_for(&self, address: IpAddr) {
        self.places().kept.entry(address.into()).or_default();
    }

    /// The next caller that gets a place. Those that get none are hung up on.
    pub async fn accept(&self, listener: &TcpListener) -> (TcpStream, SocketAddr, Place) {
        loop {
            // A caller that has lost its place holds its file until its task has run.
            if self.places().last_ticket.is_multiple_of(ACCEPTED_AT_ONCE) {
                tokio::task::yield_now().await;
            }
            match listener.accept().await {
                Ok((stream, address)) => {
                    // A listener for both families gives an IPv4 caller an IPv6 address.
                    let address = SocketAddr::new(address.ip().to_canonical(), address.port());
                    if let Some(place) = self.enter(address.ip(), Instant::now()) {
                        return (stream, address, place);
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    fn enter(&self, address: IpAddr, now: Instant) -> Option<Place> {
        let (sender, on_loss) = oneshot::channel();
        let source = address.into();
        let ticket = self.places().enter(source, Waiter { arrived_at: now, _on_loss: sender })?;
        Some(Place { lobby: self.clone(), source, ticket, on_loss })
    }

    fn places(&self) -> MutexGuard<'_, Places> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Place {
    /// Does some work for the caller, unless the place goes to another first. Then the caller must be hung up on.
    pub async fn while_held<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.on_loss => None,
            outcome = work => Some(outcome),
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.lobby.places().leave(self.source, self.ticket);
    }
}

impl Places {
    fn enter(&mut self, source: Source, waiter: Waiter) -> Option<Ticket> {
        self.last_ticket += 1;
        let ticket = Ticket(self.last_ticket);
        if let Some(kept) = self.kept.get_mut(&source).filter(|kept| kept.len() < KEPT_PLACES) {
            kept.insert(ticket, waiter);
            return Some(ticket);
        }
        if self.shared_count >= self.capacity {
            let &(most, Reverse(oldest), largest) = self.ranking.last()?;
            let is_over_its_share = most > self.shared.get(&source).map_or(0, BTreeMap::len) + 1;
            let has_had_its_time = waiter.arrived_at >= self.shared[&largest][&oldest].arrived_at + GRACE;
            if !is_over_its_share && !has_had_its_time {
                return None;
            }
            self.leave(largest, oldest);
        }
        self.change_shared(source, |waiters| waiters.insert(ticket, waiter));
        Some(ticket)
    }

    fn leave(&mut self, source: Source, ticket: Ticket) {
        if self.kept.get_mut(&source).and_then(|kept| kept.remove(&ticket)).is_none() {
            self.change_shared(source, |waiters| waiters.remove(&ticket));
        }
    }

    /// Keeps the count and the ranking in step with a change to one source's places.
    fn change_shared<T>(&mut self, source: Source, change: impl FnOnce(&mut BTreeMap<Ticket, Waiter>) -> T) {
        let rank = |waiters: &BTreeMap<Ticket, Waiter>| {
            waiters.first_key_value().map(|(&oldest, _)| (waiters.len(), Reverse(oldest), source))
        };
        let mut waiters = self.shared.remove(&source).unwrap_or_default();
        if let Some(rank) = rank(&waiters) {
            self.ranking.remove(&rank);
        }
        self.shared_count -= waiters.len();
        change(&mut waiters);
        self.shared_count += waiters.len();
        if let Some(rank) = rank(&waiters) {
            self.ranking.insert(rank);
            self.shared.insert(source, waiters);
        }
    }
}

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V6(address) => Self(Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()),
            address => Self(address),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    const CAPACITY: usize = 100;

    fn address(number: usize) -> IpAddr {
        Ipv4Addr::from_bits(number as u32).into()
    }

    fn held(places: &mut [Place]) -> Vec<bool> {
        places.iter_mut().map(|place| place.on_loss.try_recv() == Err(TryRecvError::Empty)).collect()
    }

    /// As many of so many callers from one address as get a place.
    fn crowd(lobby: &Lobby, address: IpAddr, count: usize, now: Instant) -> Vec<Place> {
        (0..count).filter_map(|_| lobby.enter(address, now)).collect()
    }

    #[test]
    fn an_address_has_the_whole_lobby_until_another_wants_its_share() {
        let (lobby, now) = (Lobby::new(CAPACITY), Instant::now());
        let mut idle = crowd(&lobby, address(1), 10 * CAPACITY, now);
        assert_eq!(held(&mut idle), [true; CAPACITY]);

        let mut site = crowd(&lobby, address(2), 10 * CAPACITY, now);
        assert!(crowd(&lobby, address(1), 10 * CAPACITY, now).is_empty());
        assert_eq!(held(&mut site), [true; CAPACITY / 2]);
        assert_eq!(held(&mut idle), [[false; CAPACITY / 2], [true; CAPACITY / 2]].concat());
    }

    #[test]
    fn a_crowd_at_one_address_displaces_only_those_that_have_had_their_time() {
        let (lobby, now) = (Lobby::new(CAPACITY), Instant::now());
        let mut first = crowd(&lobby, address(1), CAPACITY, now);
        assert!(lobby.enter(address(1), now + GRACE / 2).is_none());
        first.pop();
        let mut second = crowd(&lobby, address(1), CAPACITY, now + GRACE / 2);
        let mut third = crowd(&lobby, address(1), CAPACITY, now + GRACE);
        assert_eq!(held(&mut first), [false; CAPACITY - 1]);
        assert_eq!(held(&mut second), [true]);
        assert_eq!(held(&mut third), [true; CAPACITY - 1]);

        drop((first, second, third));
        let places = lobby.places();
        assert!(places.shared_count == 0 && places.shared.is_empty() && places.ranking.is_empty());
    }

    #[test]
    fn a_peer_gets_in_when_every_place_has_an_address_of_its_own() {
        let (lobby, now) = (Lobby::new(CAPACITY), Instant::now());
        let _botnet: Vec<_> = (1..=CAPACITY).map(|number| lobby.enter(address(number), now)).collect();
        assert!(lobby.enter(address(0), now).is_none());
        lobby.keep_places_for(address(0));
        let mut peer = crowd(&lobby, address(0), CAPACITY, now);
        let _more: Vec<_> = (1..=CAPACITY).map(|number| lobby.enter(address(number), now + GRACE)).collect();
        assert_eq!(held(&mut peer), [true; KEPT_PLACES]);
    }

    #[test]
    fn an_ipv6_network_is_one_source() {
        let source = |text: &str| Source::from(text.parse::<IpAddr>().unwrap());
        assert!(source("2001:db8::1") == source("2001:db8::ffff:2"));
        assert!(source("2001:db8::1") != source("2001:db8:0:1::1"));
        assert!(source("::ffff:10.0.0.1") == source("10.0.0.1"));
    }
}
