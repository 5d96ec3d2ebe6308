//! What the root records of history that the servers have lost.
//!
//! Lost history may have had grants, whose units now look free, and sales, whose refunds may come back first. Nobody can list
//! the devices that have those, so no server decides that all are back.
//!
//! | the root has | so | until |
//! | --- | --- | --- |
//! | a [missed cut](MissedCut) | no stock is granted | every member has that cut, or an operator gives it up |
//! | an open *doubt*, since a cut is lost | nothing is granted or shown, as in a [recovery](crate::Recovery) | an operator ends it |
//! | a *fork*: a seam has given one number to two decisions | the same, and no operator can end it | a restore |
//!
//! No device's word may stop a healthy cluster. So each bookmark carries a code under the cluster's key, and only a cut with
//! a true code counts. The code covers the incarnation and the number of doubts that had ended, so none can be used twice.
//!
//! | key in the root | value |
//! | --- | --- |
//! | `$doubts/<incarnation>` | a counter, which rises as each doubt begins and as it ends |
//! | `$forked/<incarnation>` | nothing |
//! | `$missed-cut/<incarnation>/<device>` | a [`MissedCut`] |
//! | `$found-cut/<writer of that version>/<round>/<server>` | nothing. That server has merged the cut, and in the second round all rows of the first. |
//! | `$heard/<incarnation>/<count>/server/<server>` | nothing. That server shows nothing during that doubt. |
//! | `$heard/<incarnation>/<count>/device/<device>` | nothing. That device has delivered all during that doubt. |
//! | `$heard/<incarnation>/<count>/wanted/<no device>` | no [`Enrolments`]. A server that would end a doubt by itself waits for that device. |

use seamline_core::protocol::{Bookmark, Read};
use seamline_core::roll::Enrolments;
use seamline_core::{
    DeviceId, Dot, Edit, Group, Identity, Incarnation, LaneId, Op, Position, Row, Scope, ServerId, Topology,
    WriterId, codec,
};
use seamline_store::disk::Result;
use serde::{Deserialize, Serialize};

use crate::{Current, Recovery};

const COUNT_PREFIX: &str = "$doubts/";
const MISSED_PREFIX: &str = "$missed-cut/";
/// So many doubts may have ended in the history that was lost.
const LOST_DOUBTS_MAX: i64 = 4;

/// The latest doubt, which may have ended, and all else that stops grants.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Doubt {
    incarnation: Incarnation,
    pub count: i64,
    pub is_forked: bool,
    /// Those that no doubt has taken the place of, each with its version. Two hosts may have noted different cuts of one device.
    pub missed: Vec<(Dot, MissedCut)>,
}

/// A cut that a device has proved, and that no member in reach has. One that is away may have it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedCut {
    pub shown_to: Identity,
    pub cut: Position,
    /// The count of doubts at that time.
    pub doubts: i64,
}

impl Doubt {
    /// A restore keeps these rows, since its books still lack what the fork skipped.
    pub const FORK_PREFIX: &str = "$forked/";

    /// The read whose rows [`Self::of_rows`] takes.
    pub fn read(scope: Scope, incarnation: Incarnation) -> Read {
        let keys = [COUNT_PREFIX, Self::FORK_PREFIX].map(|prefix| format!("{prefix}{incarnation}")).into();
        Read { scope, keys, prefixes: vec![format!("{MISSED_PREFIX}{incarnation}/")], after: None }
    }

    /// Whether a key of the root is one of those.
    pub fn has_key(key: &str) -> bool {
        [COUNT_PREFIX, Self::FORK_PREFIX, MISSED_PREFIX].iter().any(|prefix| key.starts_with(prefix))
    }

    pub fn of_rows<'a>(incarnation: Incarnation, rows: impl Iterator<Item = (&'a str, &'a Row)>) -> Self {
        let mut doubt = Self { incarnation, ..Self::default() };
        for (key, row) in rows {
            if key.starts_with(COUNT_PREFIX) {
                doubt.count = row.count;
            } else if key.starts_with(Self::FORK_PREFIX) {
                doubt.is_forked = row.is_written();
            } else {
                let decoded = row.versions.iter().map(|it| Some((it.dot, codec::decode(&it.value).ok()?)));
                doubt.missed.extend(decoded.flatten());
            }
        }
        doubt.missed.retain(|(_, missed)| missed.doubts == doubt.count);
        doubt
    }

    pub fn load(current: &Current) -> Result<Self> {
        let Topology { root, incarnation, .. } = *current.topology;
        let (read, mut rows) = (Self::read(root, incarnation), Vec::new());
        for key in read.keys {
            let row = current.state.row(root, &key)?;
            rows.push((key, row));
        }
        rows.extend(current.state.rows(root, &read.prefixes[0], None, usize::MAX)?);
        Ok(Self::of_rows(incarnation, rows.iter().map(|(key, row)| (key.as_str(), row))))
    }

    /// The count alone, which takes one lookup.
    pub fn load_count(current: &Current) -> Result<Self> {
        let Topology { root, incarnation, .. } = *current.topology;
        let count = current.state.row(root, &format!("{COUNT_PREFIX}{incarnation}"))?.count;
        Ok(Self { incarnation, count, ..Self::default() })
    }

    pub fn is_open(&self) -> bool {
        self.count % 2 == 1
    }

    pub fn stops_cuts(&self) -> bool {
        self.is_open() || self.is_forked
    }

    pub fn stops_grants(&self) -> bool {
        self.stops_cuts() || !self.missed.is_empty()
    }

    pub fn key_of_fork(&self) -> String {
        format!("{}{}", Self::FORK_PREFIX, self.incarnation)
    }

    pub fn key_of_missed_cut(&self, device: DeviceId) -> String {
        format!("{MISSED_PREFIX}{}/{device}", self.incarnation)
    }

    /// The key by which a server says that it has the missed cut of this version of a row.
    pub fn key_of_finder(version: Dot, round: u8, server: ServerId) -> String {
        format!("$found-cut/{}/{round}/{server}", version.writer)
    }

    pub fn key_of_server(&self, server: ServerId) -> String {
        format!("$heard/{}/{}/server/{server}", self.incarnation, self.count)
    }

    pub fn key_of_device(&self, device: DeviceId) -> String {
        format!("$heard/{}/{}/device/{device}", self.incarnation, self.count)
    }

    /// The group that keeps servers of an earlier build from ending the doubt with this count.
    pub fn hindrance(count: i64, topology: &Topology) -> Group {
        let key = format!("$heard/{}/{count}/wanted/{}", topology.incarnation, DeviceId(0));
        let op = Op::Write { replaces: Vec::new(), value: codec::encode(&Enrolments::default()).into() };
        Recovery::group(topology, vec![Edit { scope: topology.root, key, op }])
    }

    /// The group that raises the count from this one. Every server makes the same, so it is merged once.
    pub fn step_from(count: i64, &Topology { root, incarnation, .. }: &Topology) -> Group {
        let writer = WriterId::of_seam(root).derive("doubt", &codec::encode(&(incarnation, count)));
        let edits = vec![Edit { scope: root, key: format!("{COUNT_PREFIX}{incarnation}"), op: Op::Add(1) }];
        Group { dot: Dot { writer, sequence: 1 }, home: root, edits }
    }

    /// A cut's code. It rides in the bookmark as a position that every cut includes, so a device brings it back unread.
    pub fn proof_of(&self, cut: Position, current: &Current) -> Position {
        self.proof_after(0, cut, current)
    }

    /// If a server made a bookmark, and no doubt has ended since: the count of the doubt whose end makes it void.
    pub fn count_for(&self, shown: &Bookmark, current: &Current) -> Option<i64> {
        let is_its = |&lost: &i64| shown.includes.contains(&self.proof_after(lost, shown.position, current));
        (0..=LOST_DOUBTS_MAX).find(is_its).map(|lost| (self.count | 1) + 2 * lost)
    }

    fn proof_after(&self, more_doubts: i64, cut: Position, current: &Current) -> Position {
        let nonce =
            current.state.code_of(&codec::encode(&(self.incarnation, self.count / 2 + more_doubts, cut)));
        Position { lane: LaneId { server: ServerId(u16::MAX), nonce }, number: 0 }
    }
}
