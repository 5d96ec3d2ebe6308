# trust-1: two devices could share the prefix of their rights

**How it showed.** A tampered device's script no longer found its own rights. It was never released.

**Cause.** A change for [lostcut-1](lostcut-1-unchecked-versions.md) cut the part of a holder's id that names its device from five bytes to four. In a fleet of 18,000, some two devices would share it with a chance of 4%.
Each could then read the other's rights, and the audit could name the wrong one.

**Fix.** It has five bytes again, which costs nothing.

**Test.** `two_devices_whose_hashes_share_32_bits_have_their_rights_apart`, in `crates/core/tests/prefixes.rs`.
