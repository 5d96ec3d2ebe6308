//! A device may enrol more than once, also on both sides of a force.

use seamline_core::rights::Enrolment;
use seamline_core::{
    DeviceId, Dot, EditionId, Identity, Incarnation, Issuance, Issuer, Role, Row, ServerId, Version,
    WriterId, codec,
};

fn edition(version: u64) -> EditionId {
    EditionId { incarnation: Incarnation::FIRST, version }
}

fn enrolment(key: u8, server: u16, certified_unix_s: u64) -> Enrolment {
    let home = "north".parse().expect("that is a scope");
    Enrolment {
        identity: Identity { device: DeviceId(1), name: "till".into(), home, role: Role::Member },
        key_hash: [key; 32],
        issuers: [Issuer { server: ServerId(server), incarnation: Incarnation::FIRST }].into(),
        terms: [(edition(2), edition(5))].into(),
        certified_unix_s,
    }
}

/// The first is the row's greatest value, and the second is the forced seam's.
fn row(versions: [Enrolment; 2]) -> Row {
    let version = |(enrolment, sequence): (&Enrolment, u8)| Version {
        dot: Dot { writer: WriterId([sequence; 10]), sequence: sequence.into() },
        value: codec::encode(enrolment).into(),
    };
    Row { versions: versions.iter().zip(1..).map(version).collect(), ..Row::default() }
}

#[test]
fn both_sides_of_a_force_count_for_one_key_and_the_forced_side_alone_for_two() {
    let merged = Enrolment::of_row(&row([enrolment(1, 4, 20), enrolment(1, 3, 10)])).unwrap();
    assert_eq!((merged.issuers.len(), merged.certified_unix_s), (2, 20));
    assert_eq!(
        Enrolment::of_row(&row([enrolment(2, 4, 20), enrolment(1, 3, 10)])),
        Some(enrolment(1, 3, 10))
    );
}

#[test]
fn no_terms_are_allowed_that_reach_an_edition_from_before_the_enrolment() {
    let allows = |(first, next)| {
        enrolment(1, 3, 0).allows(Issuance {
            issued_unix_s: 0,
            edition: edition(first),
            next_edition: edition(next),
        })
    };
    assert_eq!([(2, 5), (2, 9), (5, 9)].map(allows), [true; 3]);
    assert_eq!([(1, 5), (2, 4), (4, 9)].map(allows), [false; 3]);
}
