//! How many requests may be under way. One that finds no place is told so at once, so nothing queues without a bound.

use seamline_api::failure::Failure;
use seamline_device::Device;
use tokio::sync::Semaphore;

use super::problem::Problem;

/// As many as the device may have claims under way.
const SALES_MAX: usize = seamline_core::limits::CLAIMS_MAX;
const OTHERS_MAX: usize = 512;

/// Each kind has places of its own, so a rush keeps out nobody who has paid, and no back office.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A sale or a reservation.
    Sale,
    Confirmation,
    Other,
}

pub struct Places {
    device: Device,
    sales: Semaphore,
    confirmations: Semaphore,
    others: Semaphore,
}

impl Places {
    pub fn new(device: Device) -> Self {
        let [sales, confirmations, others] = [SALES_MAX, SALES_MAX, OTHERS_MAX].map(Semaphore::new);
        Self { device, sales, confirmations, others }
    }

    pub fn are_sales_full(&self) -> bool {
        self.sales.available_permits() == 0
    }

    /// Serves a request if there is a place for it, and for as long as the disk answers.
    pub async fn serve<T>(&self, kind: Kind, request: impl Future<Output = T>) -> Result<T, Problem> {
        let places = match kind {
            Kind::Sale => &self.sales,
            Kind::Confirmation => &self.confirmations,
            Kind::Other => &self.others,
        };
        let _place = places.try_acquire().map_err(|_| Problem::Overloaded)?;
        let outcome = self.device.unless_disk_hangs(request).await;
        Ok(outcome.map_err(|hung| Failure::of_hung_disk(hung, kind == Kind::Confirmation))?)
    }
}
