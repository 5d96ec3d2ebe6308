//! Carrying out requests, whoever made them: a person, a program on a pipe, or a client of the gateway.

mod after_sale;
mod catalog;
mod limited;
mod payments;
mod reservations;
mod stock;
mod store;
mod tickets;

use std::time::Duration;

use seamline_device::{Device, Error, ReadsUnderWay, Scope};
use seamline_tickets::Till;
use serde_json::{Value, json};

pub use self::store::scan_all;
use super::failure::Failure;

/// What goes under `ok` or under `error`.
pub type Reply = Result<Value, Failure>;

pub struct Commands {
    pub device: Device,
    pub(crate) till: Till,
    /// The reads of the view that are waiting for the disk.
    reads: ReadsUnderWay,
}

impl Commands {
    pub fn new(device: Device) -> Self {
        Self { till: Till::new(device.clone()), device, reads: ReadsUnderWay::default() }
    }

    /// Those of a [till for crowds](Till::for_crowds).
    pub fn for_crowds(device: Device) -> Result<Self, seamline_tickets::Error> {
        Ok(Self { till: Till::for_crowds(device.clone())?, device, reads: ReadsUnderWay::default() })
    }

    /// See [`Till::sharing_callers`].
    #[must_use]
    pub fn sharing_callers(self, fellows: seamline_device::Shape) -> Self {
        Self { till: self.till.sharing_callers(fellows), ..self }
    }

    pub fn scope(&self, scope: Option<Scope>) -> Scope {
        scope.unwrap_or(self.device.home())
    }
}

pub async fn within<T>(
    time: Duration,
    work: impl Future<Output = Result<T, impl Into<Failure>>>,
) -> Result<T, Failure> {
    seamline_platform::timer::timeout(time, work).await.map_err(|_| Error::TimedOut)?.map_err(Into::into)
}

pub fn done((): ()) -> Value {
    json!({})
}
