//! Everything that can go wrong, and what to do about it.

use std::path::PathBuf;

use seamline_core::codec::Malformed;
use seamline_core::limits::SHAPES_MAX;
use seamline_core::protocol::{Bar, ReadError};
use seamline_core::rights::StockError;
use seamline_core::{Forbidden, InvalidGroup, Scope, WrongJson};

use crate::{Kind, StorageError};

/// Why a call on a device failed. Unless the message says otherwise, it changed nothing.
///
/// Being refused stock is not among these: that is an answer, and [`crate::Outcome`] carries it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Error {
    #[error("{key:?} in {scope} is not held: watch a shape that covers it, or fetch it from a server")]
    NotHeld { scope: Scope, key: String },
    #[error("this device can watch only its home and the root, not {0}: fetch those rows instead")]
    CannotWatch(Scope),
    #[error("a device can watch at most {SHAPES_MAX} shapes: drop some, or use shorter prefixes")]
    TooManyShapes,
    #[error("{key:?} is a {is}, and cannot be edited as a {wanted}")]
    WrongType { key: String, is: Kind, wanted: Kind },
    #[error("{0:?} is a counter, and counters cannot be removed: add the opposite of its count")]
    CounterRemoved(String),
    #[error(
        "{0:?} has too many concurrent writes to be shown, and the winner may be among the rest: \
         read its entry for those that are shown, or write over it"
    )]
    Crowded(String),
    #[error(transparent)]
    WrongJson(#[from] WrongJson),
    #[error(transparent)]
    InvalidGroup(#[from] InvalidGroup),
    #[error(transparent)]
    Forbidden(#[from] Forbidden),
    #[error(transparent)]
    Barred(Bar),
    #[error("{0}")]
    InvalidArgument(String),
    #[error(
        "this needs a later format than any server has shown this device: sync it, or run `seamline cluster finalize`"
    )]
    NotFinalized,
    #[error("there is no reservation {0:?}: it has expired or ended, or was never made on this device")]
    NoReservation(String),
    #[error(
        "the reservation {0:?} is lost, since the device gave up its rights: it or its cluster was restored, or they last for one run. \
         If it may have been confirmed before that, look for its sale"
    )]
    ReservationLost(String),
    #[error("this needs a server, and the device cannot reach one: try again when it is online")]
    Offline,
    #[error("no answer from a server in time: a change that was asked for may still be made")]
    TimedOut,
    #[error("too many requests are under way on this device: wait for some to finish")]
    Busy,
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Stock(#[from] StockError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the device has stopped ({0}): open it again to see which of its last commits were saved")]
    Stopped(String),
    #[error("{} is already open, in this process or another: close that device first", .0.display())]
    InUse(PathBuf),
    #[error(
        "the device's files have format {found}, and this release reads only format {supported}: \
         open them with the release that wrote them, and let it sync. If this one wrote them, salvage them"
    )]
    UnknownFormat { found: u32, supported: u32 },
    #[error(
        "the damage has destroyed the device's key, so no server would take its groups: \
         keep its files, revoke it, and enrol it afresh in a new directory"
    )]
    KeyLost,
    #[error("{} holds no enrolled device: give a token to enrol one", .0.display())]
    NotEnrolled(PathBuf),
    #[error(
        "the device's home is {home}, and the token is for {other}: leave the token out, \
         or move the device first with `seamline move` or the library's `move_to`"
    )]
    OtherHome { home: Scope, other: Scope },
    #[error("could not enrol: {0}")]
    Enrolment(String),
}

impl From<seamline_device_store::Error> for Error {
    fn from(error: seamline_device_store::Error) -> Self {
        use seamline_device_store::Error as Files;
        match error {
            Files::Storage(error) => Self::Storage(error),
            Files::InUse(directory) => Self::InUse(directory),
            Files::UnknownFormat { found, supported } => Self::UnknownFormat { found, supported },
            Files::Missing(directory) => Self::NotEnrolled(directory),
        }
    }
}

impl From<seamline_tables::Error> for Error {
    fn from(error: seamline_tables::Error) -> Self {
        use seamline_tables::Error as Tables;
        match error {
            Tables::Refused(reason) => Self::InvalidArgument(reason),
            Tables::NoTable(_) => Self::InvalidArgument(format!("{error}: declare it first")),
            Tables::Stopped => Self::InvalidArgument(format!(
                "the query took over {} seconds, or in some browsers 2: give it an index, or ask for less",
                seamline_tables::QUERY_TIME_MAX.as_secs()
            )),
            Tables::Full => StorageError::Full.into(),
            Tables::Broken(_) => StorageError::Failed(error.to_string()).into(),
        }
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        Self::Storage(error.into())
    }
}
