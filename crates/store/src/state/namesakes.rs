//! Noticing two different groups under one dot, which only a dishonest device makes.
//!
//! Every host meets both in the log, and merges only the first. So one host can tell, even under load, and even if
//! the host that merged the other is gone before their digests can be compared.
//!
//! Groups are forgotten oldest first, and hashed with a secret key. So a forger can neither choose what is forgotten,
//! nor make two groups look alike.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use seamline_core::{Group, fail_point};

use super::State;

/// At least so many groups are remembered, and at most twice as many, in about 9 MiB.
const GROUPS_REMEMBERED: usize = 200_000;

/// The hashes of recent groups' edits, by the hashes of their dots.
#[derive(Default)]
pub(super) struct Namesakes {
    newer: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
    /// Differs between runs, which changes no answer.
    key: RandomState,
}

impl Namesakes {
    /// Notes a group. Returns whether a different one is known to have come by under its dot.
    pub fn meet(&mut self, group: &Group) -> bool {
        if self.newer.len() >= GROUPS_REMEMBERED {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        let (name, edits) = (self.key.hash_one(group.dot), self.key.hash_one(&group.edits));
        let first = self.older.get(&name).unwrap_or_else(|| self.newer.entry(name).or_insert(edits));
        *first != edits && !fail_point!("forgery-unnoticed-in-log")
    }
}

impl State {
    /// Whether a different group is known to have been merged under this one's dot.
    pub fn has_namesake(&self, group: &Group) -> bool {
        let Namesakes { newer, older, key, .. } = &self.namesakes;
        let name = key.hash_one(group.dot);
        let first = older.get(&name).or_else(|| newer.get(&name));
        first.is_some_and(|&first| first != key.hash_one(&group.edits))
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{Dot, Edit, Op, WriterId};

    use super::*;

    #[test]
    fn no_choice_of_dots_makes_a_recent_group_forgotten() {
        let home = "north".parse().unwrap();
        let group = |sequence, amount| Group {
            dot: Dot { writer: WriterId([0; 10]), sequence },
            home,
            edits: vec![Edit { scope: home, key: "count".into(), op: Op::Add(amount) }],
        };
        let (mut namesakes, count) = (Namesakes::default(), GROUPS_REMEMBERED as u64);
        assert!((0..count + count / 2).all(|sequence| !namesakes.meet(&group(sequence, 1))));
        assert!((count / 2..count + count / 2).all(|sequence| namesakes.meet(&group(sequence, 2))));
        assert!(!namesakes.meet(&group(count, 1)));
    }
}
