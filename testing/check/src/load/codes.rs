//! Signed codes and takings: what tills handed out, what gates said of it, and what tills and sites added up.

use std::hash::BuildHasher;

use data_encoding::BASE32_NOPAD;
use foldhash::quality::FixedState;

use super::{Loader, Origin};
use crate::history::{Showing, Takings};
use crate::record::reader::Moment;
use crate::record::traffic::{self, Written};

impl Loader {
    pub(super) fn handed_out(&mut self, told: Moment, codes: &[traffic::Code]) {
        self.history.codes.extend(codes.iter().map(|it| (fingerprint(&it.code), told)));
    }

    pub(super) fn shown_code(&mut self, origin: Origin, code: &str, told: Moment, written: &Written) {
        let refusal = written.reason.as_deref().map(|reason| self.name(reason));
        self.history.showings.push(origin.reading(told, Showing { code: fingerprint(code), refusal }));
    }

    pub(super) fn takings(
        &mut self,
        origin: Origin,
        day: &str,
        site: Option<&str>,
        told: Moment,
        sums: &[traffic::Sum],
    ) {
        let mut takings = Takings {
            day: self.name(day),
            site: site.map(|site| self.name(site)),
            by_till: Default::default(),
        };
        for sum in sums {
            *takings.by_till.entry(self.name(&sum.till)).or_default() +=
                i128::from(sum.taken) - i128::from(sum.paid_out);
        }
        self.history.takings.push(origin.reading(told, takings));
    }
}

/// The sale that a code names, which a scan with no answer does not otherwise tell. It is the first field of the first field.
pub fn sale_of(code: &str) -> Option<String> {
    let bytes = BASE32_NOPAD.decode(code.trim().strip_prefix("SL1:")?.as_bytes()).ok()?;
    String::from_utf8(first_field(first_field(&bytes)?)?.to_vec()).ok()
}

/// The bytes after a length, which has seven bits to a byte, the lowest first.
fn first_field(bytes: &[u8]) -> Option<&[u8]> {
    match *bytes {
        [low @ ..128, ref rest @ ..] => rest.get(..low.into()),
        [low, high, ref rest @ ..] => rest.get(..usize::from(low - 128) + 128 * usize::from(high)),
        _ => None,
    }
}

fn fingerprint(code: &str) -> u64 {
    FixedState::default().hash_one(code.trim())
}
