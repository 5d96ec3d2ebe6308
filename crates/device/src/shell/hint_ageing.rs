//! Tells the mesh whenever the view has caught up with a server, since only then may it let hints go.

use std::sync::Arc;
use std::time::Duration;

use seamline_core::protocol::Read;
use seamline_nearby::{CATCH_UP_INTERVAL, Hint};
use seamline_platform::task::yield_now;
use seamline_platform::timer::{sleep, timeout};

use super::hints::Nearby;
use super::shared::Shared;
use crate::{Error, Reply, Signal};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn age_hints(shared: Arc<Shared>, nearby: Arc<Nearby>) {
    loop {
        timeout(CATCH_UP_INTERVAL, nearby.new_topology.notified()).await.ok();
        while nearby.neighbourhood.call(|mesh, _| mesh.held_bytes()) > 0
            && report(&shared, &nearby).await.is_err()
        {
            sleep(RETRY_INTERVAL).await;
        }
    }
}

async fn report(shared: &Shared, nearby: &Nearby) -> Result<(), Error> {
    let caught_up = shared.until(Signal::Shapes, |replica, _| {
        replica.is_caught_up().then(|| (replica.identity().home, replica.topology().clone()))
    });
    let (home, topology) = caught_up.await?;
    // The answer to any read follows a cut that is at least as new, once that is saved.
    let read = Read { scope: home, keys: Vec::new(), prefixes: Vec::new(), after: None };
    let Reply::Page(_) = shared.ask(|replica, now| replica.request_read(now, read)).await? else {
        return Err(Error::TimedOut);
    };
    while shared.look(|replica| {
        let view = replica.view();
        let is_lacking = |key: &str| view.holds(home, key) && !matches!(view.entry(home, key), Ok(Some(_)));
        let lacks = |hint: &Hint| hint.entries().any(|(key, _)| is_lacking(&key));
        replica.is_caught_up().then(|| nearby.neighbourhood.caught_up(&topology, lacks)).ok_or(Error::Offline)
    })? {
        yield_now().await;
    }
    Ok(())
}
