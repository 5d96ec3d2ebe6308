//! Bylines: a device's name in a value, which readers can believe.
//!
//! Servers do not read values, so a tampered device can put any name in one. But a value may begin with a *byline*: a mark
//! that is made from its own group's dot, and then its writer's name and home. The server that takes the group sees that
//! mark, and [puts right](correct) what follows from the device's certificate. So a version that begins with the mark of
//! its own dot names its true writer, whatever the reader may read and whatever a restore has lost.
//!
//! The mark is no secret. It depends on the dot only so that no other value, not even a copy, is taken for a byline.

use serde::{Deserialize, Serialize};

use crate::{Dot, Edit, Identity, Op, Version, codec};

/// The first field of a value that says who wrote it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Byline {
    mark: Vec<u8>,
    /// The writer's name.
    pub name: String,
    /// Its home. Names are not unique across sites.
    pub home: String,
}

impl Byline {
    /// For a value of the group named `dot`.
    pub fn new(dot: Dot, writer: &Identity) -> Self {
        Self { mark: mark(dot)[1..].to_vec(), name: writer.name.clone(), home: writer.home.to_string() }
    }

    /// One that names a writer on the word of another, and that [`Self::of`] does not return. The value sorts by `rank`.
    pub fn unchecked(rank: Vec<u8>, name: String) -> Self {
        Self { mark: rank, name, home: String::new() }
    }

    /// Whether a version begins with a byline that can be believed.
    pub fn is_in(version: &Version) -> bool {
        version.value.starts_with(&mark(version.dot.unsalted()))
    }

    /// The byline of a version, if it has one that a server has checked or that this device has written.
    pub fn of(version: &Version) -> Option<Self> {
        Self::is_in(version)
            .then(|| codec::decode_front(&version.value).ok())
            .flatten()
            .map(|(byline, _)| byline)
    }
}

/// Makes every byline in a device's group true. Returns whether any was not.
pub fn correct(edits: &mut [Edit], dot: Dot, writer: &Identity) -> bool {
    let (mark, mut true_byline, mut was_false) = (mark(dot), None, false);
    for edit in edits {
        let Op::Write { value, .. } = &mut edit.op else { continue };
        if !value.starts_with(&mark) {
            continue;
        }
        let true_byline = true_byline.get_or_insert_with(|| codec::encode(&Byline::new(dot, writer)));
        if !value.starts_with(true_byline) {
            let rest = codec::decode_front::<Byline>(value).map_or(&[][..], |(_, rest)| rest);
            *value = [true_byline, rest].concat().into();
            was_false = true;
        }
    }
    was_false
}

/// Whether [`correct`] would leave a group as it is.
pub fn are_true(edits: &[Edit], dot: Dot, writer: &Identity) -> bool {
    let (mark, mut true_byline) = (mark(dot), None);
    edits.iter().all(|edit| match &edit.op {
        Op::Write { value, .. } if value.starts_with(&mark) => {
            value.starts_with(true_byline.get_or_insert_with(|| codec::encode(&Byline::new(dot, writer))))
        }
        _ => true,
    })
}

/// As it is encoded: its length, and seven bytes. It goes by as much of the group's number as a version's name has.
fn mark(Dot { writer, sequence }: Dot) -> [u8; 8] {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let writer = u64::from_le_bytes(std::array::from_fn(|index| writer.0[index]));
    let mut mark = (writer ^ u64::from(sequence as u32)).wrapping_mul(ODD).to_be_bytes();
    mark[0] = 7;
    mark
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, Role, RunId, Salt, WriterId};

    #[test]
    fn a_byline_names_its_writer_or_nobody() {
        let home = "north".parse().unwrap();
        let thief = Identity { device: DeviceId(7), name: "thief".into(), home, role: Role::Member };
        let dot = |sequence| Dot { writer: WriterId::of_run(thief.device, RunId(1)), sequence };
        let alias = Identity { name: "bar".into(), home: "south".parse().unwrap(), ..thief.clone() };
        let value = |dot, writer| codec::encode(&(Byline::new(dot, writer), "the rest"));
        let merged = |value: Vec<u8>| {
            let op = Op::Write { replaces: Vec::new(), value: value.into() };
            let mut edits = [Edit { scope: home, key: "key".into(), op }];
            let was_false = !are_true(&edits, dot(1), &thief);
            assert_eq!(correct(&mut edits, dot(1), &thief), was_false);
            let Op::Write { value, .. } = edits[0].op.clone() else { unreachable!("it is still a write") };
            (
                was_false,
                Byline::of(&Version { dot: dot(1).salted(Salt::of(RunId(1), 1)), value: value.clone() }),
                value.to_vec(),
            )
        };
        let (honest, byline) = (value(dot(1), &thief), Some(Byline::new(dot(1), &thief)));
        assert_eq!(merged(honest.clone()), (false, byline.clone(), honest.clone()));
        assert_eq!(merged(value(dot(1), &alias)), (true, byline.clone(), honest));
        assert_eq!(merged(value(dot(1), &alias)[..10].to_vec()).1, byline, "one that is cut short");
        assert_eq!(merged(value(dot(2), &alias)), (false, None, value(dot(2), &alias)), "a copy");
        assert_eq!(mark(dot(1 + (1 << 32))), mark(dot(1)), "a reader cannot tell these groups apart");
    }
}
