//! A page of a catch-up whose keys leave out what they share with the key before.
//!
//! A gate list's rows are mostly key, and neighbouring keys differ only at the end. So this halves a first sync.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Row;
use crate::codec::Malformed;
use crate::protocol::Stage;

/// A [`Stage`], front-coded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbridgedStage {
    /// All but the rows.
    head: Stage,
    /// How many bytes each key shares with the one before, the rest of that key, and its row.
    rows: Vec<(u8, String, Row)>,
}

impl From<Stage> for AbridgedStage {
    fn from(mut head: Stage) -> Self {
        let mut previous = String::new();
        let abridge = |(mut key, row): (String, Row)| {
            let same = key.bytes().zip(previous.bytes()).take_while(|(own, other)| own == other);
            let shared =
                (0..=same.take(u8::MAX.into()).count()).rfind(|end| key.is_char_boundary(*end)).unwrap_or(0);
            previous.clone_from(&key);
            key.drain(..shared);
            (shared as u8, key, row)
        };
        let rows = head.rows.drain(..).map(Arc::unwrap_or_clone).map(abridge).collect();
        Self { head, rows }
    }
}

impl TryFrom<AbridgedStage> for Stage {
    type Error = Malformed;

    fn try_from(AbridgedStage { mut head, rows }: AbridgedStage) -> Result<Self, Malformed> {
        for (shared, rest, row) in rows {
            let previous = head.rows.last().map_or("", |keyed| &keyed.0);
            let start = previous.get(..shared.into());
            let start =
                start.ok_or_else(|| Malformed("a key shares more than the key before it has".into()))?;
            head.rows.push(Arc::new(([start, &rest].concat(), row)));
        }
        Ok(head)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::protocol::{Bookmark, Progress, ShapeId};
    use crate::{LaneId, Position, ServerId};

    fn stage(keys: Vec<String>) -> Stage {
        let position = Position { lane: LaneId { server: ServerId(1), nonce: 0 }, number: 1 };
        let began = Bookmark { position, includes: Vec::new() };
        let rows =
            keys.into_iter().zip(1..).map(|(key, count)| Arc::new((key, Row { count, ..Row::default() })));
        let progress = Progress { through: String::new(), began, since: None, latest: position };
        Stage { shape: ShapeId(1), from_scratch: true, rows: rows.collect(), progress }
    }

    proptest! {
        #[test]
        fn any_keys_come_back_whole(keys in prop::collection::vec("(é{130})?[aéè]{0,4}", 0..20)) {
            let stage = stage(keys);
            prop_assert_eq!(Stage::try_from(AbridgedStage::from(stage.clone())), Ok(stage));
        }
    }

    #[test]
    fn a_share_that_splits_a_letter_or_passes_the_end_is_an_error() {
        for shared in [1, 3] {
            let mut abridged = AbridgedStage::from(stage(vec!["é".into(), "éa".into()]));
            abridged.rows[1].0 = shared;
            assert!(Stage::try_from(abridged).is_err());
        }
    }
}
