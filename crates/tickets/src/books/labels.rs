//! The texts by which payments are added up: a till's name, a cashier and a tender.
//!
//! A till refuses a long one, but a plain commit can write any. Readers keep a sum under each, and size their answers and
//! groups by counting sums. So a long one is shortened as its row is read, and the payment still counts.
//!
//! It ends in a digest of the whole text, so that different ones stay different. An archive numbers its totals by them, and
//! may have been begun by a release that did not shorten them.

use sha2::{Digest, Sha256};

use crate::Drawer;
use crate::takings::DRAWER_BYTES_MAX;

/// A device's name has the same limit as a cashier's.
const LABEL_BYTES_MAX: usize = DRAWER_BYTES_MAX;

pub(super) fn drawer(Drawer { cashier, tender }: Drawer) -> Drawer {
    Drawer { cashier: shortened(cashier), tender: shortened(tender) }
}

pub(crate) fn shortened(label: String) -> String {
    if label.len() <= LABEL_BYTES_MAX {
        return label;
    }
    let end = format!("…{:.32x}", Sha256::digest(&label));
    let kept_bytes = (0..=LABEL_BYTES_MAX - end.len()).rfind(|&at| label.is_char_boundary(at));
    format!("{}{end}", &label[..kept_bytes.unwrap_or(0)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_labels_stay_different_and_are_shortened_only_once() {
        let [one, other] = ["1", "2"].map(|end| shortened("é".repeat(100) + end));
        assert!(one.len() <= LABEL_BYTES_MAX && one != other);
        assert_eq!(shortened(one.clone()), one);
    }
}
