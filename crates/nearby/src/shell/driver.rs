//! The task that does what a mesh asks, and a task for each link.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::select_ok;
use seamline_core::codec;
use seamline_link::{Doorway, Link, LinkError, Neighbour, Passport};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until, timeout};

use super::interfaces::Interfaces;
use super::listener::listen;
use super::multicast::Multicast;
use super::{Neighbourhood, lock};
use crate::wire::{FRAME_BYTES_MAX, Message};
use crate::{LinkId, Output};

/// How many callers may be proving themselves. The address that has most loses its oldest, so a stranger keeps nobody out.
const CALLERS_MAX: usize = 64;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A link with this much unsent is closed. It is several summaries.
const UNSENT_BYTES_MAX: usize = 2 << 20;
const UNSENT_PACKETS_MAX: usize = 1024;
/// How long a closing link gets to deliver its last messages.
const FAREWELL_TIME: Duration = Duration::from_millis(500);
/// Once a link's messages have taken this long, it is not read for some times as long. So no neighbour can keep the mesh
/// locked, or take over a handheld's processor.
const TURN_TIME: Duration = Duration::from_millis(2);
const REST_RATIO: u32 = 3;
/// How soon a device notices that it has joined another network.
const INTERFACES_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Driver {
    neighbourhood: Arc<Neighbourhood>,
    doorway: Arc<Doorway>,
    passport: Arc<Passport>,
    /// None until the device has the address that it was given.
    listener: Option<TcpListener>,
    last_port: u16,
    /// None of them while the device is cut off.
    interfaces: Interfaces,
    was_cut_off: bool,
    multicast: Option<Multicast>,
    /// Dropping a link's sender closes it.
    links: BTreeMap<LinkId, mpsc::Sender<Vec<Message>>>,
    /// The calls that have come in, and on which the mesh has yet to send anything.
    callers: BTreeMap<LinkId, IpAddr>,
    tasks: JoinSet<LinkId>,
}

impl Driver {
    pub fn new(
        neighbourhood: Arc<Neighbourhood>,
        doorway: Doorway,
        passport: Arc<Passport>,
        listener: Option<TcpListener>,
        last_port: u16,
    ) -> Self {
        let (interfaces, links, callers, tasks) = Default::default();
        let doorway = Arc::new(doorway);
        Self {
            neighbourhood,
            doorway,
            passport,
            listener,
            last_port,
            interfaces,
            was_cut_off: true,
            multicast: None,
            links,
            callers,
            tasks,
        }
    }

    pub async fn run(mut self) {
        let neighbourhood = self.neighbourhood.clone();
        let mut interface_checks = interval(INTERFACES_INTERVAL);
        interface_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let wake_at = self.step();
            tokio::select! {
                () = neighbourhood.poke_driver.notified() => {}
                () = sleep_until(wake_at.into()) => {}
                Some(Ok(id)) = self.tasks.join_next() => self.end(id),
                _ = interface_checks.tick() => self.follow_interfaces(),
                Some(addresses) = async { self.multicast.as_mut()?.next().await } => {
                    neighbourhood.call(|mesh, _| addresses.into_iter().for_each(|address| mesh.discover(address)));
                }
                Some(call) = async { Some(self.listener.as_ref()?.accept().await) } => match call {
                    Ok((stream, from)) => self.answer(stream, from.ip()),
                    Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
                }
            }
        }
    }

    fn step(&mut self) -> Instant {
        let neighbourhood = self.neighbourhood.clone();
        let mut mesh = lock(&neighbourhood.mesh);
        let is_cut_off = neighbourhood.is_cut_off();
        let outputs = mesh.poll(neighbourhood.now());
        let wake_at = neighbourhood.started + mesh.wake_at().0;
        neighbourhood.announce(&mesh);
        if mesh.has_records() {
            neighbourhood.poke_keeper.notify_one();
        }
        drop(mesh);
        if std::mem::replace(&mut self.was_cut_off, is_cut_off) != is_cut_off {
            Vec::from_iter(self.links.keys().copied()).into_iter().for_each(|id| self.end(id));
            self.follow_interfaces();
        }
        outputs.into_iter().for_each(|output| self.act(output));
        wake_at
    }

    fn act(&mut self, output: Output) {
        match output {
            Output::Call(id, address) => self.call(id, address),
            Output::Send(id, messages) => {
                self.callers.remove(&id);
                if self.links.get(&id).is_some_and(|link| link.try_send(messages).is_err()) {
                    self.end(id);
                }
            }
            Output::Close(id) => drop(self.links.remove(&id)),
        }
    }

    fn call(&mut self, id: LinkId, address: SocketAddr) {
        let routes = self.interfaces.routes_to(address);
        if routes.is_empty() {
            return self.end(id);
        }
        let doorway = self.doorway.clone();
        self.start(id, async move {
            let calls = routes.into_iter().map(|route| Box::pin(doorway.call(route)));
            select_ok(calls).await.map(|(shaken, _)| shaken)
        });
    }

    fn answer(&mut self, stream: TcpStream, from: IpAddr) {
        if self.was_cut_off {
            return;
        }
        let id = lock(&self.neighbourhood.mesh).name_link();
        let doorway = self.doorway.clone();
        self.start(id, async move {
            timeout(ANSWER_TIME_MAX, doorway.answer(stream)).await.map_err(|_| LinkError::TimedOut)?
        });
        self.callers.insert(id, from);
        if self.callers.len() > CALLERS_MAX {
            let calls_from = |address| self.callers.values().filter(|&other| other == address).count();
            let oldest_of_most = self.callers.iter().rev().max_by_key(|(_, address)| calls_from(*address));
            self.end(oldest_of_most.map_or(id, |(&oldest, _)| oldest));
        }
    }

    fn start(
        &mut self,
        id: LinkId,
        handshake: impl Future<Output = Result<(Neighbour, Link), LinkError>> + Send + 'static,
    ) {
        let (sender, mut packets) = mpsc::channel(UNSENT_PACKETS_MAX);
        let neighbourhood = self.neighbourhood.clone();
        self.links.insert(id, sender);
        self.tasks.spawn(async move {
            let shaken = tokio::select! {
                shaken = handshake => shaken,
                _ = packets.recv() => Err(LinkError::Closed),
            };
            if let Err(error) = async { talk(&neighbourhood, id, shaken?, packets).await }.await {
                tracing::debug!(%error, "a link to a neighbour ended");
            }
            id
        });
    }

    fn end(&mut self, id: LinkId) {
        self.links.remove(&id);
        self.callers.remove(&id);
        self.neighbourhood.call(|mesh, now| mesh.disconnected(now, id));
    }

    /// Where it listens. If the open could not begin to, this tries again.
    fn listening_at(&mut self) -> Option<SocketAddr> {
        if self.listener.is_none() {
            let listener = listen(self.neighbourhood.address()?, self.last_port).ok()?;
            let bound = listener.local_addr().ok()?;
            self.listener = Some(listener);
            *lock(&self.neighbourhood.address) = Some(bound);
            let neighbourhood = self.neighbourhood.clone();
            spawn_blocking(move || {
                lock(&neighbourhood.file).as_mut().map(|file| file.set_port(bound.port()))
            });
        }
        self.neighbourhood.address()
    }

    fn follow_interfaces(&mut self) {
        let Some(bound) = self.listening_at() else { return };
        let interfaces = if self.was_cut_off { Interfaces::default() } else { Interfaces::of(bound.ip()) };
        if interfaces == self.interfaces {
            return;
        }
        let addresses = interfaces.addresses().map(|address| SocketAddr::new(address, bound.port()));
        self.neighbourhood.call(|mesh, _| mesh.set_addresses(addresses.collect()));
        let public = Vec::from_iter(interfaces.addresses().filter(|address| !address.is_loopback()));
        self.interfaces = interfaces;
        self.multicast = None;
        if !public.is_empty() {
            let link_local = self.interfaces.link_local_addresses().collect();
            let started = Multicast::start(public, link_local, bound.port(), self.passport.clone());
            self.multicast = started.inspect_err(|error| tracing::warn!(%error, "could not start mDNS")).ok();
        }
    }
}

async fn talk(
    neighbourhood: &Neighbourhood,
    id: LinkId,
    (neighbour, link): (Neighbour, Link),
    mut packets: mpsc::Receiver<Vec<Message>>,
) -> Result<(), LinkError> {
    let (mut sender, mut receiver) = link.split::<Message, Message>(FRAME_BYTES_MAX);
    neighbourhood.call(|mesh, now| mesh.connected(now, id, neighbour));
    let mut busy_time = Duration::ZERO;
    let mut rests_until = None::<Instant>;
    while sender.queued_bytes() <= UNSENT_BYTES_MAX {
        let listening = async {
            if let Some(until) = rests_until {
                sleep_until(until.into()).await;
            }
            receiver.receive_encoded().await
        };
        tokio::select! {
            biased;
            packet = packets.recv() => match packet {
                Some(messages) => messages.iter().for_each(|message| _ = sender.queue(message)),
                None => break,
            },
            flushed = sender.flush(), if !sender.is_flushed() => flushed?,
            frame = listening => {
                let began = Instant::now();
                let message = codec::decode(&frame?)?;
                let mut mesh = lock(&neighbourhood.mesh);
                if neighbourhood.is_cut_off() {
                    return Err(LinkError::Closed);
                }
                mesh.receive(neighbourhood.now(), id, message);
                neighbourhood.poke_driver.notify_one();
                // A process that was paused meanwhile has not been busy.
                busy_time += began.elapsed().min(4 * TURN_TIME);
                rests_until = (busy_time >= TURN_TIME).then(|| Instant::now() + std::mem::take(&mut busy_time) * REST_RATIO);
            }
        }
    }
    timeout(FAREWELL_TIME, async { tokio::join!(sender.close(), receiver.drain()) }).await.ok();
    Ok(())
}
