//! An answer that is shared for a moment, so that ten people looking cost the cluster no more than one.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::Error;
use crate::lines::lock;

/// How old an answer may be and still stand in while the next is fetched.
const STAND_IN_AGE_MAX: Duration = Duration::from_secs(8);

pub(crate) struct Recent<T> {
    latest: Mutex<Option<(Arc<T>, Instant)>>,
    fetching: tokio::sync::Mutex<()>,
    life_min: Duration,
}

impl<T: Send + Sync + 'static> Recent<T> {
    /// Those who come while it is being fetched wait for that same answer.
    pub async fn get(
        &self,
        life: Duration,
        fetch: impl Future<Output = Result<T, Error>>,
    ) -> Result<Arc<T>, Error> {
        let _fetching = self.fetching.lock().await;
        if let Some(value) = self.younger_than(life.max(self.life_min)) {
            return Ok(value);
        }
        let value = Arc::new(fetch.await?);
        *lock(&self.latest) = Some((value.clone(), Instant::now()));
        Ok(value)
    }

    /// For what takes a call to every scope. Only the first to look waits, and the rest get the answer before.
    pub async fn get_promptly(
        self: &Arc<Self>,
        life: Duration,
        fetch: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<Arc<T>, Error> {
        let Some(value) = self.younger_than(STAND_IN_AGE_MAX) else { return self.get(life, fetch).await };
        if self.fetching.try_lock().is_ok() {
            let recent = self.clone();
            tokio::spawn(async move { recent.get(life, fetch).await });
        }
        Ok(value)
    }

    fn younger_than(&self, age: Duration) -> Option<Arc<T>> {
        lock(&self.latest)
            .clone()
            .filter(|(_, fetched_at)| fetched_at.elapsed() < age)
            .map(|(value, _)| value)
    }
}

impl<T> Recent<T> {
    /// One whose answers are shared for at least so long, whatever life a caller asks for.
    pub fn lasting(life_min: Duration) -> Self {
        Self { latest: Mutex::default(), fetching: tokio::sync::Mutex::default(), life_min }
    }
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self::lasting(Duration::ZERO)
    }
}
