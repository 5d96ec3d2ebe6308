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
//! | `$heard/<incarnation>/<count>/wanted/<device>` | some [`Enrolments`]. The root must have them all, and that device must be heard. |
//! | `$missed-cut/<incarnation>/<device>` | a [`MissedCut`] |
//! | `$found-cut/<writer of that version>/<server>` | nothing. That server has merged the cut, and all that came back with it. |
//!
//! The lost history may have had enrolments too. No list has those tills, but a device that was told of them reports a higher count.
//!
//! While a member is away no cut counts as lost, since that member may have it. But if the server that wrote the cut is here and
//! lacks it, some disk has gone back. So no stock is granted until every member has the cut, or a doubt begins.
//!
//! No device's word may stop a healthy cluster. So each bookmark carries a code under the cluster's key, and only a lost cut with
//! a true code begins a doubt. The code covers the incarnation and the number of doubts that had ended, so none can be used twice.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use seamline_core::protocol::{Bookmark, Read};
use seamline_core::roll::Enrolments;
use seamline_core::{
    DeviceId, Dot, Edit, Group, Identity, Incarnation, LaneId, Op, Position, Row, Scope, ServerId, WriterId,
    codec,
};
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

use crate::Current;

/// So many doubts may have ended in the history that was lost.
const LOST_DOUBTS_MAX: i64 = 4;

/// The latest doubt, which may have ended.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Doubt {
    pub incarnation: Incarnation,
    pub count: i64,
}

/// A cut that a device has proved, and that no member in reach has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedCut {
    pub shown_to: Identity,
    pub cut: Position,
    /// The count of doubts at that time. A later doubt takes its place.
    pub doubts: i64,
}

impl MissedCut {
    pub fn key(&self, incarnation: Incarnation) -> String {
        format!("{}{}", Self::prefix(incarnation), self.shown_to.device)
    }

    fn prefix(incarnation: Incarnation) -> String {
        format!("$missed-cut/{incarnation}/")
    }

    /// Each with its version. Two hosts may have noted different cuts of one device.
    pub fn load_all(current: &Current) -> Result<Vec<(Dot, Self)>> {
        let (prefix, mut all) = (Self::prefix(current.topology.incarnation), Vec::new());
        current.state.scan(current.topology.root, &prefix, None, |stored| {
            all.extend(Self::of_row(&stored.decode()?));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(all)
    }

    fn of_row(row: &Row) -> impl Iterator<Item = (Dot, Self)> {
        row.versions.iter().filter_map(|version| Some((version.dot, codec::decode(&version.value).ok()?)))
    }

    /// Whether no doubt has taken its place. A server that is shut out later does not end it.
    pub fn stands(&self, doubt: Doubt) -> bool {
        self.doubts == doubt.count
    }

    /// The key by which a server says that it has the cut of this version of a row.
    pub fn key_of_finder(version: Dot, server: ServerId) -> String {
        format!("$found-cut/{}/{server}", version.writer)
    }
}

impl Doubt {
    /// The read whose rows [`Self::list`] takes.
    pub fn read(scope: Scope, incarnation: Incarnation) -> Read {
        Read {
            scope,
            keys: vec![Self::key(incarnation)],
            prefixes: vec![MissedCut::prefix(incarnation)],
            after: None,
        }
    }

    /// The latest doubt, and the devices whose missed cuts stop grants in place of an open one.
    pub fn list<'a>(
        incarnation: Incarnation,
        rows: impl Iterator<Item = (&'a str, &'a Row)>,
    ) -> (Self, Vec<Identity>) {
        let (counts, rows): (Vec<_>, Vec<_>) = rows.partition(|(key, _)| *key == Self::key(incarnation));
        let count = counts.first().map_or(0, |(_, row)| row.count);
        let missed =
            rows.iter().filter_map(|(_, row)| MissedCut::of_row(row).find(|(_, it)| it.doubts == count));
        (Self { incarnation, count }, missed.map(|(_, it)| it.shown_to).collect())
    }

    /// Whether the loss of a cut is a reason for one.
    ///
    /// A server that was removed took no grant with it, unless an operator forced its seam. One that was shut out knows the key.
    pub fn follows_loss_of(cut: Position, current: &Current) -> bool {
        current.topology.servers.contains_key(&cut.lane.server)
            && current.topology.distrust.servers.is_empty()
    }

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
        let mut wants = Vec::new();
        current.state.scan(root, &prefix, None, |stored| {
            let wanted = stored.decode()?.value().and_then(|value| codec::decode::<Enrolments>(value).ok());
            wants.extend(stored.key[prefix.len()..].parse::<DeviceId>().ok().zip(wanted));
            Ok(ControlFlow::Continue(()))
        })?;
        let mut found = BTreeSet::new();
        for (device, wanted) in wants {
            if (found.insert(wanted) && current.lacks_enrolments(wanted)?)
                || !current.state.row(root, &self.key_of_device(device))?.is_written()
            {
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
