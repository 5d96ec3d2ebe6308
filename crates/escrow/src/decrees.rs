//! What else needs agreement: that a token is used once, and the servers' own settings.

use seamline_core::rights::Enrolment;
use seamline_core::{Bytes, DeviceId, Dot, fail_point};
use serde::{Deserialize, Serialize};

use super::Draft;

/// The key of a row, and the value that it must have, or none if it must be absent.
pub type Guard = (String, Option<Bytes>);

/// A compare-and-set on system rows that only the scope's seam writes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decree {
    /// The rows that it depends on.
    pub guards: Vec<Guard>,
    /// The rows to write, or with no value, to remove.
    pub writes: Vec<(String, Option<Bytes>)>,
    /// A row whose overruled versions must not be replaced unread, and those that the writes have taken in. Any other is
    /// like a guard that fails.
    pub taken_in: Option<(String, Vec<Dot>)>,
}

impl Draft<'_> {
    /// Records that a token was used. Says whether it was this key that used it, now or before.
    ///
    /// A token also counts as used if another device of its home has its tag. Tills and gates know their own sales and
    /// scans by the tag, so each of the two would take the other's for a repeat.
    pub fn enrol(&mut self, enrolment: &Enrolment) -> bool {
        let key = Enrolment::key(enrolment.identity.device);
        match self.read::<Enrolment>(&key) {
            Some(earlier) if earlier.key_hash != enrolment.key_hash => false,
            Some(mut earlier) => {
                if earlier.take_in(enrolment) {
                    self.write(key, &earlier);
                }
                true
            }
            None if !self.take_tag(enrolment.identity.device) => false,
            None => {
                self.write(key, enrolment);
                true
            }
        }
    }

    /// Says whether a new device's tag was free.
    fn take_tag(&mut self, device: DeviceId) -> bool {
        let mut tags = self.book.tags.take().unwrap_or_else(|| {
            let device_in = |key: &String| key[Enrolment::PREFIX.len()..].parse::<DeviceId>().ok();
            self.keys(Enrolment::PREFIX).iter().filter_map(device_in).map(|it| (it.tag(), it)).collect()
        });
        let was_free = *tags.entry(device.tag()).or_insert(device) == device;
        self.book.tags = Some(tags);
        was_free
    }

    /// Makes a decree's writes if its guards hold.
    pub fn decree(&mut self, decree: Decree) {
        let has_read_all = decree.taken_in.as_ref().is_none_or(|(key, read)| {
            self.standing_overruled_versions(key).iter().all(|version| read.contains(&version.dot))
        }) || fail_point!("order-replaces-overruled-placement");
        if has_read_all && decree.guards.iter().all(|(key, expected)| self.value(key) == *expected) {
            for (key, value) in decree.writes {
                self.put(self.scope(), key, value);
            }
        }
    }
}
