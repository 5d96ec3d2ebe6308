//! How long an answer waits for a disk that neither syncs nor fails.

use std::time::Duration;

use seamline_core::Moment;

use super::Device;
use crate::{Error, Replica, StorageError};

/// A disk counts as hung after two seconds. They are waited in steps, so that a process which was itself frozen
/// loses only one step to that.
const STEPS: u32 = 4;
const STEP: Duration = Duration::from_millis(500);
/// A call that may have written waits for 20 seconds, since its failure leaves its caller in doubt.
const STEPS_IN_DOUBT: u32 = 40;

impl Device {
    /// Drops any call, and fails, once it has spent 20 seconds beside one sync that neither succeeds nor fails.
    /// What the call has written is still saved if the disk comes back. Await it on a tokio runtime.
    pub async fn unless_disk_hangs<T>(&self, call: impl Future<Output = T>) -> Result<T, Error> {
        let hung = async {
            let mut last_sync = None;
            let mut steps = 0;
            while steps < STEPS_IN_DOUBT {
                seamline_platform::timer::sleep(STEP).await;
                let sync = self.shared().lock().replica.as_ref().and_then(Replica::sync_under_way);
                steps = if sync.is_some() && sync == last_sync { steps + 1 } else { 0 };
                last_sync = sync;
            }
        };
        tokio::select! {
            biased;
            outcome = call => Ok(outcome),
            () = hung => Err(StorageError::Failed("it does not answer, and may yet save what was written".into()).into()),
        }
    }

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
