//! Proof that a server made a cut, so that a device which shows a lost one is believed.

use seamline_core::protocol::Bookmark;
use seamline_core::{Dot, Edit, Group, LaneId, Op, Position, Scope, ServerId, WriterId, codec};

use super::State;

impl State {
    /// It rides in the bookmark as a position that every cut includes, so that every device brings it back.
    pub(super) fn proof_of(&self, cut: Position) -> Position {
        let writer = WriterId([0; 10]).derive("cut", &codec::encode(&cut));
        let code = self.fingerprint_key.fingerprint(Dot { writer, sequence: 0 }, []);
        let nonce = u64::from_le_bytes(std::array::from_fn(|index| code[index]));
        Position { lane: LaneId { server: ServerId(u16::MAX), nonce }, number: 0 }
    }

    /// The group that puts all stock in doubt, if a lost cut is proven.
    pub fn note_of_lost_cut(&self, shown: &Bookmark, root: Scope) -> Option<Group> {
        let dot = Dot { writer: WriterId::of_seam(root).derive("doubt", &[]), sequence: 1 };
        let edits = vec![Edit { scope: root, key: "$stock-in-doubt".into(), op: Op::Add(1) }];
        shown.includes.contains(&self.proof_of(shown.position)).then_some(Group { dot, home: root, edits })
    }
}
