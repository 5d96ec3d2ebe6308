//! A request's error: a code for programs, and a message for people.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use seamline_device::{Error as DeviceError, ReadError, StockError};
use seamline_tickets::{Doubt, Error as TicketError, PaymentError};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Failure {
    pub code: Code,
    pub message: String,
    /// For a sale under a name that has been used, how the earlier sale stands. For a reservation, why it is gone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<&'static str>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    BadRequest,
    NotHeld,
    Unavailable,
    NotFound,
    Conflict,
    KeyReused,
    Rejected,
    Failed,
}

impl Failure {
    pub fn new(code: Code, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), state: None }
    }

    /// An app reverses the charge if a confirmation has failed, and a hung disk may yet save the sale.
    pub fn of_hung_disk(error: seamline_device::Error, is_confirmation: bool) -> Self {
        if is_confirmation { Self::in_doubt(error) } else { error.into() }
    }

    /// Tells an app to keep a charge for now.
    pub fn in_doubt(message: impl ToString) -> Self {
        Self { state: Some("in_doubt"), ..Self::new(Code::Unavailable, message) }
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(Code::BadRequest, message)
    }
}

/// For a library, which must not end its app's process. A request that panics fails, or it would never be answered.
pub async fn despite_a_panic<T>(request: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let failure = |_| {
        Failure::new(
            Code::Failed,
            "a bug in the library ended this call: a change that it asked for may have been made",
        )
    };
    AssertUnwindSafe(request).catch_unwind().await.map_err(failure)?
}

impl From<DeviceError> for Failure {
    fn from(error: DeviceError) -> Self {
        let state = match error {
            DeviceError::NoReservation(_) => Some("ended"),
            DeviceError::ReservationLost(_) => Some("lost"),
            _ => None,
        };
        Self { state, ..Self::new(device_code(&error), error) }
    }
}

impl From<TicketError> for Failure {
    fn from(error: TicketError) -> Self {
        let state = match error {
            TicketError::Device(error) => return error.into(),
            TicketError::NameReserved(_) => Some("reserved"),
            TicketError::NameInUse(_) => Some("confirmed"),
            TicketError::NamePending(_) => Some("pending"),
            TicketError::NameDeclined(_) => Some("declined"),
            TicketError::NameTaken(_) => Some("another_till"),
            // Asking again is enough, as after any `unavailable`.
            TicketError::InDoubt(_, Doubt::Unheard) => None,
            TicketError::InDoubt(..) => Some("in_doubt"),
            _ => None,
        };
        Self { state, ..Self::new(ticket_code(&error), error) }
    }
}

fn device_code(error: &DeviceError) -> Code {
    use DeviceError as E;
    match error {
        E::NotHeld { .. } => Code::NotHeld,
        E::InvalidArgument(_) => Code::BadRequest,
        E::Offline | E::TimedOut | E::Busy | E::Read(ReadError::Unavailable(_) | ReadError::Changing) => {
            Code::Unavailable
        }
        E::Read(ReadError::Unheard(_)) | E::Stock(StockError::NotYet(_)) => Code::Unavailable,
        E::Stock(StockError::KeyReused) => Code::KeyReused,
        E::NoReservation(_) | E::ReservationLost(_) => Code::Conflict,
        E::Storage(_) | E::Stopped(_) => Code::Failed,
        _ => Code::Rejected,
    }
}

fn ticket_code(error: &TicketError) -> Code {
    use TicketError as E;
    match error {
        E::Device(error) => device_code(error),
        E::MayNotSell(..) | E::MayNotVoid(_) | E::MayNotCharge { .. } | E::HasStock(_) => Code::Rejected,
        E::StaysUnlimited(_) => Code::Rejected,
        E::Payment(PaymentError::MayNotDiscount { .. } | PaymentError::MayNotCorrect(_)) => Code::Rejected,
        E::Payment(PaymentError::NotOwnPayment(_) | PaymentError::Voided(_)) => Code::Conflict,
        E::Payment(_) => Code::BadRequest,
        E::NoLines
        | E::Price
        | E::TicketsOfSeveralLines
        | E::NotATicket
        | E::TooManyTransfers
        | E::Search
        | E::NoPrice(_)
        | E::NotAsListed { .. }
        | E::ItemName
        | E::TitleTooLong
        | E::DrawerTooLarge
        | E::TooManyDays
        | E::TooLargeToRefund
        | E::Unlimited
        | E::TooManyCodes
        | E::NoPlaces
        | E::NoLinesChosen
        | E::PlacesOfSeveralLines
        | E::PlacesUnsaid { .. }
        | E::FewerUnitsThanPlaces { .. }
        | E::DaysUnsaid { .. }
        | E::CustomerTooLarge
        | E::MatchesNobody
        | E::OtherSite(_) => Code::BadRequest,
        E::InDoubt(..) | E::UpgradeUnseen(_) => Code::Unavailable,
        E::NoSuchItem(..) | E::NoSuchSale(_) | E::Archived(_) | E::NoSuchLine(_) => Code::NotFound,
        E::NameInUse(_)
        | E::NamePending(_)
        | E::NameReserved(_)
        | E::NameDeclined(_)
        | E::NameTaken(_)
        | E::Ambiguous(..)
        | E::Namesake(_)
        | E::NotConfirmed(_)
        | E::LineInUse(_)
        | E::LineEnded(_)
        | E::PlaceEnded(_)
        | E::Refunded(_)
        | E::NotLastSale(_)
        | E::ChangedSinceSale(_)
        | E::Broken(_) => Code::Conflict,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_panics_is_answered() {
        let answer = despite_a_panic::<()>(async { panic!("a bug") }).now_or_never().unwrap();
        assert_eq!(answer.unwrap_err().code, Code::Failed);
    }
}
