//! A device may read and make up rights under its own prefix, so two must not share one.

use seamline_core::DeviceId;
use seamline_core::rights::Right;

/// A fleet of 18,000 has such a pair with a chance of 4%.
#[test]
fn two_devices_whose_hashes_share_32_bits_have_their_rights_apart() {
    let [one, other] = [112_979, 143_809].map(|id| Right::prefix_of_device(DeviceId(id)));
    let shared = "$right/".len() + 8;
    assert_eq!(one[..shared], other[..shared]);
    assert_ne!(one, other);
}
