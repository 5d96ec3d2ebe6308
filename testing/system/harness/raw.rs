//! An enrolled device without the library, which can say what the library never would.

use std::net::SocketAddr;
use std::ops::Range;

use seamline_core::limits::{SCATTER_MAX, UPLOAD_WINDOW_BYTES, UPLOAD_WINDOW_GROUPS};
use seamline_core::protocol::{Bar, Goodbye, Hello, ToDevice, ToServer, Upload};
use seamline_core::rights::{Claim, ClaimId, Return, Right, Supply, Want};
use seamline_core::{DeviceId, Edit, Incarnation, LifeId, Op, RunId, Scope, ServerId, WriterId, codec};
use seamline_device::Device;
use seamline_link::{Credentials, DeviceKey, Dialer, EnrolError, Enrolled, Receiver, Sender, Token, enrol};
use serde::Serialize;

use super::{Cluster, eventually, in_time, north};

pub const RUN: RunId = RunId(1);

pub struct RawDevice {
    pub id: DeviceId,
    dialer: Dialer,
}

/// One connection, over which it sends frames of type `Sent`.
pub struct RawSession<Sent> {
    pub sender: Sender<Sent>,
    pub receiver: Receiver<ToDevice>,
}

pub fn add(scope: Scope, key: &str) -> Edit {
    Edit { scope, key: key.to_owned(), op: Op::Add(1) }
}

/// The greeting of a device that has seen nothing, and lays no group on top of its cuts.
pub fn hello(runs: Vec<RunId>) -> Hello {
    Hello {
        shown: None,
        shapes: Vec::new(),
        run_ends: vec![0; runs.len()],
        runs,
        late_runs: Vec::new(),
        life: LifeId(1),
        incarnation: Incarnation::FIRST,
        topology_version: 1,
    }
}

/// A write that has seen nothing.
pub fn blind_write(scope: Scope, key: &str, value: Vec<u8>) -> Edit {
    Edit { scope, key: key.to_owned(), op: Op::Write { replaces: Vec::new(), value: value.into() } }
}

impl RawDevice {
    pub async fn join(cluster: &Cluster, home: Scope) -> Self {
        Self::join_as(cluster, home, "member").await
    }

    pub async fn join_as(cluster: &Cluster, home: Scope, role: &str) -> Self {
        let token = cluster.token_as("raw", home, role).await;
        let enrolled = Self::enrol(&token, &DeviceKey::generate()).await.unwrap();
        Self::with(&enrolled.credentials)
    }

    pub fn with(credentials: &Credentials) -> Self {
        Self { id: credentials.identity().unwrap().device, dialer: Dialer::new(credentials, None).unwrap() }
    }

    /// Asks until it gets a verdict.
    pub async fn enrol(token: &Token, key: &DeviceKey) -> Result<Enrolled, EnrolError> {
        in_time("a verdict on a token", async {
            loop {
                match enrol(token, key, None).await {
                    Err(EnrolError::Unreachable(_)) => {}
                    verdict => return verdict,
                }
            }
        })
        .await
    }

    pub async fn connect<Sent>(&self, cluster: &Cluster, server: u16) -> RawSession<Sent> {
        self.connect_at(server, cluster.address(server)).await
    }

    /// The same through an address that leads to the server.
    pub async fn connect_at<Sent>(&self, server: u16, address: SocketAddr) -> RawSession<Sent> {
        let (sender, receiver) = self.dialer.connect(ServerId(server), &address.to_string()).await.unwrap();
        RawSession { sender, receiver }
    }

    /// Opens a session with these messages, and returns it with the first answer that is wanted, or why there will be none.
    ///
    /// A server that serves still turns callers away while it has not lately heard its peers, as just after its start or
    /// on a busy machine. The library then calls again, and so does this.
    pub async fn open_with(
        &self,
        cluster: &Cluster,
        opening: &[ToServer],
        is_wanted: impl Fn(&ToDevice) -> bool,
    ) -> (RawSession<ToServer>, Result<ToDevice, Goodbye>) {
        in_time("a server to take a call", async {
            loop {
                let mut session = self.connect(cluster, 1).await;
                for message in opening {
                    session.sender.queue(message);
                }
                session.sender.flush().await.unwrap();
                match session.until(&is_wanted).await {
                    Err(Goodbye::Isolated) => {}
                    answer => return (session, answer),
                }
            }
        })
        .await
    }

    /// A session that the server has welcomed. On a busy machine, a server may be out of touch for a moment.
    pub async fn welcomed(&self, cluster: &Cluster, server: u16) -> RawSession<ToServer> {
        let (session, bar) = self.greeted(cluster, server).await;
        assert_eq!(bar, None);
        session
    }

    /// The same, or one in which it may only upload.
    pub async fn greeted(&self, cluster: &Cluster, server: u16) -> (RawSession<ToServer>, Option<Bar>) {
        self.greeted_with(cluster, server, &hello(vec![RUN])).await
    }

    pub async fn greeted_with(
        &self,
        cluster: &Cluster,
        server: u16,
        hello: &Hello,
    ) -> (RawSession<ToServer>, Option<Bar>) {
        let mut hello = hello.clone();
        in_time("a welcome", async {
            loop {
                let mut session = self.connect(cluster, server).await;
                session.sender.send(&ToServer::Insist).await.unwrap();
                session.sender.send(&ToServer::Hello(hello.clone())).await.unwrap();
                let is_answer = |message: &ToDevice| {
                    matches!(message, ToDevice::Welcome | ToDevice::Barred(_))
                        || matches!(message, ToDevice::Topology(it) if it.incarnation != hello.incarnation)
                };
                match session.until(is_answer).await {
                    Ok(ToDevice::Topology(topology)) => hello.incarnation = topology.incarnation,
                    Ok(ToDevice::Barred(bar)) => return (session, Some(bar)),
                    Ok(_) => return (session, None),
                    Err(_) => {}
                }
            }
        })
        .await
    }

    /// Uploads its first group until the server either takes it or rejects it.
    pub async fn upload(&self, cluster: &Cluster, server: u16, edits: Vec<Edit>) -> Result<(), String> {
        self.upload_at(cluster, server, 1, edits).await
    }

    /// The same for the group with this sequence number.
    pub async fn upload_at(
        &self,
        cluster: &Cluster,
        server: u16,
        first: u64,
        edits: Vec<Edit>,
    ) -> Result<(), String> {
        let upload = ToServer::Upload(Upload { run: RUN, first, groups: vec![edits] });
        in_time("a verdict on a group", async {
            loop {
                let (mut session, _) = self.greeted(cluster, server).await;
                session.sender.send(&upload).await.unwrap();
                match session.until(|message| matches!(message, ToDevice::Receipt(_))).await {
                    Ok(_) => return Ok(()),
                    Err(Goodbye::Rejected(reason)) => return Err(reason),
                    Err(_) => {}
                }
            }
        })
        .await
    }

    /// Uploads a group from each of these runs, so that all are concurrent, and waits for their receipts.
    pub async fn upload_from_runs(
        &self,
        cluster: &Cluster,
        runs: Range<u64>,
        edits: impl Fn(u64) -> Vec<Edit>,
    ) {
        let window =
            (UPLOAD_WINDOW_BYTES / codec::encoded_len(&edits(runs.end - 1))).min(UPLOAD_WINDOW_GROUPS);
        for runs in Vec::from_iter(runs.map(RunId)).chunks(window) {
            let last = WriterId::of_run(self.id, runs[runs.len() - 1]);
            let is_received = async || {
                let (mut session, _) = self.greeted_with(cluster, 1, &hello(runs.to_vec())).await;
                for &run in runs {
                    session.sender.queue(&ToServer::Upload(Upload {
                        run,
                        first: 1,
                        groups: vec![edits(run.0)],
                    }));
                }
                session.sender.flush().await.is_ok()
                    && session
                        .until(|it| matches!(it, ToDevice::Receipt(dot) if dot.writer == last))
                        .await
                        .is_ok()
            };
            eventually("receipts", is_received).await;
        }
    }

    /// Claims some of north's shirts.
    pub async fn right_to_shirts(&self, cluster: &Cluster, operator: &Device, count: u64) -> Right {
        let claim = Claim::new(ClaimId(1), north(), "shirt", Want::Count(count));
        let mut right = None;
        eventually("a right", async || {
            let mut session = self.welcomed(cluster, 1).await;
            session.sender.send(&ToServer::Claims(vec![claim.clone()])).await.ok();
            operator.sync().await.unwrap();
            let rows = operator.fetch(north(), &[], &[&Right::prefix_of_device(self.id)]).await.unwrap();
            right = rows.entries.iter().find_map(|entry| Right::from_row(&entry.row));
            right.is_some()
        })
        .await;
        right.unwrap().0
    }

    /// Creates an item at its home, north, and is granted every other unit of it: [`SCATTER_MAX`] runs in one right.
    pub async fn splintered_right(&self, cluster: &Cluster, operator: &Device, number: u64) -> Right {
        let (item, runs) = (format!("grit-{number}"), SCATTER_MAX as u64);
        operator.create_item(north(), &item, Supply::Count(2 * runs)).await.unwrap();
        let right_to = async |id, count| {
            let claim = Claim::new(ClaimId(id), north(), &item, Want::Count(count));
            let (mut session, mut right) = (self.welcomed(cluster, 1).await, None);
            eventually("a right", async || {
                session.sender.send(&ToServer::Claims(vec![claim.clone()])).await.unwrap();
                let rows = operator.fetch(north(), &[], &[&Right::prefix_of_device(self.id)]).await.unwrap();
                let mut rights = rows.entries.iter().filter_map(|entry| Right::from_row(&entry.row));
                right = rights.find(|(right, _)| right.grant.claim == claim.id);
                right.is_some()
            })
            .await;
            right.unwrap().0
        };
        let Right { grant, units, .. } = right_to(2 * number, 2 * runs).await;
        let returned = Return::new(grant.clone(), units.iter().step_by(2).collect(), false);
        let hand_back =
            Edit { scope: north(), key: grant.right_key(), op: Op::HandBack(returned.units.clone()) };
        let run = RUN.0 + 1 + number;
        self.upload_from_runs(cluster, run..run + 1, |_| vec![returned.edit(), hand_back.clone()]).await;
        right_to(2 * number + 1, runs).await
    }

    /// Sends one frame on a new connection, and returns why the server rejected it.
    pub async fn rejection_of(&self, cluster: &Cluster, frame: &impl Serialize) -> String {
        in_time("a rejection", async {
            loop {
                let mut session = self.connect(cluster, 1).await;
                session.sender.send(frame).await.unwrap();
                if let Goodbye::Rejected(reason) = session.goodbye().await {
                    return reason;
                }
            }
        })
        .await
    }
}

impl RawSession<ToServer> {
    /// Sends a message, and returns the first answer that is wanted.
    pub async fn ask(&mut self, message: ToServer, is_wanted: impl Fn(&ToDevice) -> bool) -> ToDevice {
        self.sender.send(&message).await.unwrap();
        in_time("an answer", self.until(is_wanted)).await.unwrap()
    }
}

impl<Sent> RawSession<Sent> {
    /// The first answer that is wanted, or why there will be none.
    pub async fn answer(&mut self, is_wanted: impl Fn(&ToDevice) -> bool) -> Result<ToDevice, Goodbye> {
        in_time("an answer", self.until(is_wanted)).await
    }

    pub async fn goodbye(&mut self) -> Goodbye {
        in_time("a goodbye", self.until(|_| false)).await.unwrap_err()
    }

    pub async fn until(&mut self, is_wanted: impl Fn(&ToDevice) -> bool) -> Result<ToDevice, Goodbye> {
        loop {
            match self.receiver.receive().await.expect("a server says why before it hangs up") {
                ToDevice::Goodbye(reason) => return Err(reason),
                message if is_wanted(&message) => return Ok(message),
                _ => {}
            }
        }
    }
}
