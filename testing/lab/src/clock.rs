//! The recorder's clock: the same on every host of a run, and never set or skewed while it runs.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// This host's monotonic clock, read as the first host's Unix time. Clones share the run's start.
#[derive(Clone)]
pub struct Clock {
    anchor: Instant,
    anchor_unix_s: f64,
    start_unix_s: Arc<OnceLock<f64>>,
}

impl Clock {
    /// This machine's own time.
    pub fn local() -> Self {
        let anchor_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        Self { anchor: Instant::now(), anchor_unix_s, start_unix_s: Arc::default() }
    }

    /// The same clock, corrected by an offset.
    pub fn shifted(&self, offset_s: f64) -> Self {
        Self { anchor_unix_s: self.anchor_unix_s + offset_s, ..self.clone() }
    }

    /// The time now.
    pub fn unix_s(&self) -> f64 {
        self.anchor_unix_s + self.anchor.elapsed().as_secs_f64()
    }

    /// The time now, as the record has it.
    pub fn unix_us(&self) -> i64 {
        (self.unix_s() * 1e6) as i64
    }

    /// Settles when traffic starts.
    pub fn set_start(&self, unix_s: f64) {
        self.start_unix_s.set(unix_s).expect("a run starts once");
    }

    /// The time since traffic started. All of the set-up happens at minus infinity.
    pub fn now_s(&self) -> f64 {
        self.start_unix_s.get().map_or(f64::NEG_INFINITY, |start| self.unix_s() - start)
    }

    /// The instant that is so long after the start of traffic.
    pub fn instant(&self, at_s: f64) -> Instant {
        let start = self.start_unix_s.get().expect("the start is settled before anything is scheduled");
        self.anchor + Duration::from_secs_f64((start + at_s - self.anchor_unix_s).max(0.0))
    }

    /// Returns so long after the start of traffic.
    pub async fn reach(&self, at_s: f64) {
        tokio::time::sleep_until(self.instant(at_s)).await;
    }
}

/// Returns at an instant, or never if there is none.
pub async fn wake_at(instant: Option<Instant>) {
    match instant {
        Some(instant) => tokio::time::sleep_until(instant).await,
        None => std::future::pending().await,
    }
}
