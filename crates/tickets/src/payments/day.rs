//! The trading day of a refund or an upgrade. Days are the app's names, so a till knows only on which it last traded.
//!
//! A payment that names no day goes to its sale's. Once the till has moved on, that day may have been cashed up.

use seamline_core::codec;
use seamline_device::{Error as DeviceError, Transaction};

use super::PaymentError;
use crate::void::last_sale;
use crate::{Error, Name, SaleName};

/// The last day that a payment named apart from its sale's, after the till's last sale at that time.
const NAMED_DAY_MEMO: &str = "$named-day";

/// Call it in the group of a payment for `sale`. It fails if that names no day, and the till last traded on another.
pub(crate) fn settle_day(
    transaction: &mut Transaction<'_>,
    sale: &SaleName,
    day: Option<&Name>,
) -> Result<(), Error> {
    let last = last_sale(transaction)?;
    if let Some(day) = day {
        if *day != sale.day {
            transaction.memo_with(NAMED_DAY_MEMO, &(last, day));
        }
        return Ok(());
    }
    let memo = transaction.memos(NAMED_DAY_MEMO, 1)?.pop();
    let named = memo.map(|(_, value)| codec::decode::<(Option<SaleName>, Name)>(&value));
    let latest = match named.transpose().map_err(DeviceError::from)? {
        Some((sale_before, day)) if sale_before == last => Some(day),
        _ => last.map(|last| last.day),
    };
    match latest.filter(|latest| *latest != sale.day) {
        Some(latest) => Err(PaymentError::WhichDay { sale: sale.clone(), latest }.into()),
        None => Ok(()),
    }
}
