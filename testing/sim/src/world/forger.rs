//! A dishonest device, which gives one name to different groups and uploads them to several servers at once.
//!
//! It has no library and no wire, and reads no answers.

use std::ops::Range;

use seamline_core::protocol::{Hello, ToServer, Upload};
use seamline_core::{DeviceId, Edit, Identity, LifeId, Op, Role, RunId, Scope, ServerId};
use seamline_server::{Event, Presented, SessionId};

use super::World;

/// The forger. Its one life is `LifeId(0)`.
pub(crate) const FORGER: DeviceId = DeviceId(1);
/// The forger's sessions. No wire ever has such a number.
const SESSIONS: Range<u64> = 1 << 63..u64::MAX;

pub(super) fn is_forgers(session: SessionId) -> bool {
    SESSIONS.contains(&session.0)
}

impl World {
    /// Forges one group, with rows under `prefix`.
    pub fn forge(&mut self, prefix: &str) {
        let topology = self.plan.topology.clone();
        let (home, run) =
            (self.dice.pick(&self.plan.homes).expect("there is a device"), RunId(self.dice.number()));
        let scope = self.dice.one_of([home, topology.root]);
        for server in self.dice.shuffled(topology.hosts(home)).into_iter().take(self.dice.within(2..=3)) {
            let groups = vec![forged_edits((scope, prefix), run, server)];
            self.say_as_forger((server, home), run, ToServer::Upload(Upload { run, first: 1, groups }));
        }
    }

    /// Connects to a host of `home`, and sends it one message.
    pub fn say_as_forger(&mut self, (server, home): (ServerId, Scope), run: RunId, message: ToServer) {
        let session = SessionId(self.dice.within(SESSIONS));
        let identity = Identity { device: FORGER, name: "forger".into(), home, role: Role::Member };
        let hello = Hello {
            shown: None,
            shapes: Vec::new(),
            runs: vec![run],
            late_runs: Vec::new(),
            run_ends: Vec::new(),
            life: LifeId(0),
            incarnation: self.plan.topology.incarnation,
            topology_version: 0,
        };
        for event in [
            Event::Connected(session, identity, Presented::default()),
            Event::Device(session, ToServer::Hello(hello)),
            Event::Device(session, message),
        ] {
            self.tell_server(server, event);
        }
    }
}

/// One row that every version of the group changes differently, and one that only this version has.
fn forged_edits((scope, prefix): (Scope, &str), run: RunId, server: ServerId) -> Vec<Edit> {
    let add = |name: String| Edit { scope, key: format!("{prefix}{name}"), op: Op::Add(server.0.into()) };
    vec![add("count".into()), add(format!("{:x}/{server}", run.0))]
}
