//! The people whom the order book's rows name, and what is left of them once they are [erased](seamline_core::erasure).
//!
//! Only text is blanked, so every release still reads the rest of the row. A reader leaves out a field or a note that is
//! all blanks.

use seamline_core::Units;
use seamline_core::erasure::{BLANK, erasable};
use seamline_device::PendingRow;

use super::transfers::HeirRow;
use super::{Customer, Intent, OrderRow, Slot, row};

/// What one version of a row says about somebody.
pub(crate) struct Details {
    /// Empty for a note, and for a row that names nobody.
    pub person: Customer,
    /// The offsets in the value that say it.
    pub bytes: Units,
}

impl Details {
    /// None for a kind of row that never has any, for one that cannot be read, and for a note that is erased.
    pub fn of((key, slot): (&str, &Slot), value: &[u8]) -> Option<Self> {
        let (person, first_byte) = match slot {
            Slot::Sale => (row::decode::<OrderRow>(value).ok()?.customer, 0),
            Slot::Added(_) => (row::decode::<HeirRow>(value).ok()?.1, 0),
            Slot::Note(_) if !is_blank(row::decode::<String>(value).ok()?) => (Customer::new(), 0),
            Slot::Pending => {
                // The intent comes last, and is empty once the sale has settled.
                let intent = PendingRow::decode(value)?.intent;
                let buyer = row::decode::<Intent>(&intent).map(|intent| intent.customer);
                (buyer.unwrap_or_default(), value.len() - intent.len())
            }
            Slot::Note(_) | Slot::Ended { .. } | Slot::Payment(_) | Slot::Scan(_) => return None,
        };
        let bytes = erasable(key, value, &(first_byte as u64..value.len() as u64).into());
        Some(Self { person: without_blanks(person), bytes })
    }
}

/// Whether some text has been erased. A row does not store the zeros at its end, so those stay.
pub(super) fn is_blank(text: impl AsRef<[u8]>) -> bool {
    let text = text.as_ref();
    text.first() == Some(&BLANK) && text.iter().all(|&byte| byte == BLANK || byte == 0)
}

pub(super) fn without_blanks(mut person: Customer) -> Customer {
    person.retain(|name, text| !(is_blank(name) || (name.is_empty() && is_blank(text))));
    person
}
