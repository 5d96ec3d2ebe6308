//! How a sale is priced and paid: discounts, tax, currencies, tenders and tips. `docs/payments.md` is the guide.
//!
//! All of it is kept in fields at the ends of the books' rows, which a release of format 35 skips. Such a release pays back
//! just what a place cost, since a line's price is stored less every discount.
//!
//! | file | what is in it |
//! | --- | --- |
//! | `currency`, `tax` | the two kinds of value, and the rounding of tax |
//! | `tenders` | how a total is split among tenders |
//! | `bill` | what an order says besides its prices |
//! | `breakdown` | what a payment says besides its amount |
//! | `correct` | moving a sale's payment to other tenders |
//! | `day` | which day's takings a later payment is in |
//!
//! [`crate::books`] shares discounts and tax among a sale's places.

mod bill;
mod breakdown;
mod correct;
mod currency;
mod day;
mod tax;
mod tenders;

pub(crate) use bill::{Bill, PriceNote};
pub use breakdown::{Breakdown, Correction};
pub use correct::Corrected;
pub(crate) use correct::{CORRECTED_MEMO_PREFIX, Told};
pub use currency::Currency;
pub(crate) use day::settle_day;
use seamline_core::{Format, Scope};
use seamline_device::Device;
pub use tax::{Tax, TaxRate};
pub(crate) use tenders::Paying;
pub use tenders::{Tender, Tendered};

use crate::{Money, Name, SaleName};

/// Why a price or a payment cannot be as it was given.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum PaymentError {
    #[error("a currency is a code of three letters, such as GBP")]
    Currency,
    #[error(
        "this till has not heard of the currency {0}: give it to a scope or to a listed price first, and let the till's role read the root's catalog"
    )]
    UnknownCurrency(Currency),
    #[error("a tax rate is a percentage from 0 to 100 with at most four decimals, such as 20 or 8.875")]
    TaxRate,
    #[error("a line's discount is off each unit, so it is from 0 to the unit's price")]
    LineDiscount,
    #[error("the order's discount can be from 0 to {}, which is what its lines come to", .0.0)]
    Discount(Money),
    #[error(
        "this discount makes two lines of one, and the sale has the most lines already: sell one of them apart"
    )]
    NoRoomToSplit,
    #[error("a tip is from 0 to {}, and a sale that pays out can have none", Money::LINE_MAX.0)]
    Tip,
    #[error("give either one `tender` or a list of `tenders`")]
    TenderTwice,
    #[error(
        "give 1 to {} tenders, each with a name and an amount that is not negative. One may leave its amount out, and takes the rest",
        tenders::TENDERS_MAX
    )]
    Tenders,
    #[error(
        "the tenders come to {}, and {} is due with any tip: give what each is charged, after change, or leave one amount out",
        given.0, due.0
    )]
    TendersDiffer { given: Money, due: Money },
    #[error(
        "{item:?} is priced in {listed}, and this sale is in {sale}: sell it apart with that `currency`, or give the line a price"
    )]
    OtherCurrency { item: String, listed: Currency, sale: Currency },
    #[error(
        "{item:?} is listed in {listed}, and its scope sells in {scope}: name the `currency` of its new price"
    )]
    WhichCurrency { item: String, listed: Currency, scope: Currency },
    #[error(
        "this device's role may not give {item:?} a discount or another tax rate: ask an operator to add \
         \"{scope}:$any-price/{item}\" to the role's `sell`"
    )]
    MayNotDiscount { item: String, scope: Scope },
    #[error(
        "these payments name several currencies ({0}), which cannot be added up: ask for the takings by currency"
    )]
    SeveralCurrencies(String),
    #[error(
        "this till has no record of the payment for {0}. Only the till that took it can correct or void it, until it is restored or forgets that day. A refund still pays it back"
    )]
    NotOwnPayment(SaleName),
    #[error("order {0} names no currency, and the cluster may have several: refund it, and make a new sale")]
    OrderHasNoCurrency(SaleName),
    #[error(
        "sale {sale} is of another day than {latest}, on which this till last traded: name today's trading `day`"
    )]
    WhichDay { sale: SaleName, latest: Name },
    #[error("sale {0} has been voided, so it has no payment to correct")]
    Voided(SaleName),
    #[error("this device's role may not correct a payment, as the shipped role `cashier` may ({0})")]
    MayNotCorrect(seamline_device::Forbidden),
}

/// Fails unless the device's cluster has shown the format that has payments. Before that, its servers would add them up wrongly.
pub(crate) fn check_format(device: &Device) -> Result<(), seamline_device::Error> {
    if device.format()? >= Format::V36 { Ok(()) } else { Err(seamline_device::Error::NotFinalized) }
}
