//! How long an answer that writes nothing waits for a disk that neither syncs nor fails.

use std::time::Duration;

use seamline_core::Moment;

use super::Device;
use crate::{Error, StorageError};

/// A disk counts as hung after two seconds. They are waited in steps, so that a process which was itself frozen
/// loses only one step to that.
const STEPS: u32 = 4;
const STEP: Duration = Duration::from_millis(500);

impl Device {
    /// Waits for a sync, but fails if the disk is still silent two seconds after a call's time to `wait` is up.
    pub(super) async fn unless_hung<T>(
        &self,
        called_at: Moment,
        wait: Duration,
        synced: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let hung = async {
            self.pause(wait.saturating_sub(self.shared().now() - called_at)).await;
            for _ in 0..STEPS {
                self.pause(STEP).await;
            }
        };
        tokio::select! {
            biased;
            outcome = synced => Ok(outcome),
            () = hung => Err(StorageError::Failed("it does not answer, so this device cannot save".into()).into()),
        }
    }

    /// Like [`Self::all_saved`], before a refusal. It also fails if the disk is silent for two seconds.
    pub async fn all_saved_in_time(&self) -> Result<(), Error> {
        self.unless_hung(self.shared().now(), Duration::ZERO, self.all_saved()).await?
    }
}
