//! Stock is *in doubt* once the servers know that their own disks have gone back, until every till has been heard.
//!
//! The lost history may have had grants, whose units now look free. Only the tills that got those can say what they sold. So hosts
//! pass on no claim until each enrolled till has called, and has delivered any late groups. All else goes on.
//!
//! | key in the root, since format 35 | value |
//! | --- | --- |
//! | `$doubts/<incarnation>` | a counter, which rises as each doubt begins and as it ends |
//! | `$heard/<incarnation>/<count>/device/<device>` | nothing. That till has been heard during that doubt. |
//! | `$heard/<incarnation>/<count>/home/<scope>` | nothing. So have all the tills of that home. |
//! | `$heard/<incarnation>/<count>/wanted/<device>` | a count of enrolments. The root's must reach it, and that device must be heard. |
//!
//! The lost history may have had enrolments too. No list has those tills, but a device that was told of them reports a higher count.
//!
//! No device's word may stop a healthy cluster. So each bookmark carries a code under the cluster's key, and only a lost cut with
//! a true code begins a doubt. The code covers the incarnation and the number of doubts that had ended, so none can be used twice.

use std::ops::ControlFlow;

use seamline_core::protocol::Bookmark;
use seamline_core::{
    DeviceId, Dot, Edit, Group, Incarnation, LaneId, Op, Position, Scope, ServerId, WriterId, codec,
};
use seamline_store::disk::Result;

use crate::{Current, ENROLMENT_COUNT_KEY};

/// So many doubts may have ended in the history that was lost.
const LOST_DOUBTS_MAX: i64 = 4;

/// The latest doubt, which may have ended.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Doubt {
    pub incarnation: Incarnation,
    pub count: i64,
}

impl Doubt {
    pub fn key(incarnation: Incarnation) -> String {
        format!("$doubts/{incarnation}")
    }

    pub fn load(current: &Current) -> Result<Self> {
        let incarnation = current.topology.incarnation;
        Ok(Self {
            incarnation,
            count: current.state.row(current.topology.root, &Self::key(incarnation))?.count,
        })
    }

    pub fn is_open(self) -> bool {
        self.count % 2 == 1
    }

    pub fn key_of_device(self, device: DeviceId) -> String {
        format!("$heard/{}/{}/device/{device}", self.incarnation, self.count)
    }

    pub fn key_of_home(self, home: Scope) -> String {
        format!("$heard/{}/{}/home/{home}", self.incarnation, self.count)
    }

    pub fn key_of_want(self, device: DeviceId) -> String {
        format!("{}{device}", self.prefix_of_wants())
    }

    fn prefix_of_wants(self) -> String {
        format!("$heard/{}/{}/wanted/", self.incarnation, self.count)
    }

    /// Whether some device that enrolled in the lost history is known to be unheard.
    pub fn awaits_strangers(self, current: &Current) -> Result<bool> {
        let (root, prefix) = (current.topology.root, self.prefix_of_wants());
        let enrolments = current.state.row(root, ENROLMENT_COUNT_KEY)?.count;
        let mut wants = Vec::new();
        current.state.scan(root, &prefix, None, |stored| {
            let wanted = stored.decode()?.value().and_then(|value| codec::decode::<i64>(value).ok());
            wants.extend(stored.key[prefix.len()..].parse::<DeviceId>().ok().zip(wanted));
            Ok(ControlFlow::Continue(()))
        })?;
        for (device, wanted) in wants {
            if enrolments < wanted || !current.state.row(root, &self.key_of_device(device))?.is_written() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The group that ends it, or begins the next. Every server makes the same, so it is merged once.
    pub fn next_step(self, root: Scope) -> Group {
        let writer = WriterId::of_seam(root).derive("doubt", &codec::encode(&(self.incarnation, self.count)));
        let edits = vec![Edit { scope: root, key: Self::key(self.incarnation), op: Op::Add(1) }];
        Group { dot: Dot { writer, sequence: 1 }, home: root, edits }
    }

    /// A cut's code. It rides in the bookmark as a position that every cut includes, so a device of any format brings it back.
    pub fn proof_of(self, cut: Position, current: &Current) -> Position {
        let nonce = current.state.code_of(&codec::encode(&(self.incarnation, self.count / 2, cut)));
        Position { lane: LaneId { server: ServerId(u16::MAX), nonce }, number: 0 }
    }

    /// Whether a server made a bookmark, and no doubt has ended since.
    pub fn believes(self, shown: &Bookmark, current: &Current) -> bool {
        let then = |ended| Self { count: self.count + 2 * ended, ..self };
        (0..=LOST_DOUBTS_MAX)
            .any(|ended| shown.includes.contains(&then(ended).proof_of(shown.position, current)))
    }
}
