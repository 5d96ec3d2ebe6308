//! The bound on what one device's requests can make a leader scan.
//!
//! A few requests need all of a holder's loans of an item. Those are usually a handful, but a device can have thousands,
//! or leave as many deleted keys, and then send hundreds of such requests a second. So each request is allowed a few
//! kilobytes. A scan that reads more leaves a *debt*, and the device's next requests do without until they have paid it.

use std::collections::BTreeMap;

use seamline_core::DeviceId;

use super::Draft;

/// About forty loans.
const REQUEST_BYTES: usize = 8 << 10;

/// In bytes read. A device that owes nothing is not listed.
pub(super) type ScanDebts = BTreeMap<DeviceId, usize>;

impl Draft<'_> {
    /// Scans for a device's request, unless that device is in debt.
    pub(super) fn scan_for<T>(&mut self, device: DeviceId, scan: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let (owed, before) = (self.book.scan_debts.remove(&device), self.cut.read_bytes());
        let found = owed.is_none().then(|| scan(self));
        let owed = owed.unwrap_or_else(|| self.cut.read_bytes().wrapping_sub(before));
        if owed > REQUEST_BYTES {
            self.book.scan_debts.insert(device, owed - REQUEST_BYTES);
        }
        found
    }
}
