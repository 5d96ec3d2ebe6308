//! A gate's shift: it watches the day's list, times each sale's arrival, and checks that all arrive once.

use std::time::Duration;

use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use seamline_device::{Changes, QueryStep};
use seamline_tickets::GateList;

use super::client::Client;
use super::shift::{Shift, Tally};
use crate::saturate::step::Lag;

/// Returns once the site's tills have closed, and every sale that they confirmed has shown.
pub async fn watch(client: &mut Client, shift: &Shift) -> Result<Tally> {
    let shape = GateList { site: client.replica.identity().home, day: shift.day.clone() }.shape();
    client.replica.watch(shape.clone(), Duration::ZERO)?;
    let query = client.replica.add_query(vec![shape.clone()]);
    let mut lags = Vec::new();
    while shift.tills_open.load(Ordering::SeqCst) > 0 || !shift.unseen.lock().is_empty() {
        client.act()?;
        client.wait(None).await;
        loop {
            match client.replica.step_query(query)? {
                QueryStep::Idle => break,
                QueryStep::Gathering => {}
                QueryStep::Ready(changes) => admit(&changes, shift, &mut lags)?,
            }
        }
    }
    client.replica.remove_query(query);
    client.replica.unwatch(&shape)?;
    Ok(Tally { lags, ..Tally::default() })
}

/// Ticks off each row against the group that wrote it. A delivery that starts over repeats the earlier rows.
fn admit(changes: &Changes, shift: &Shift, lags: &mut Vec<Lag>) -> Result<()> {
    let mut unseen = shift.unseen.lock();
    for entry in &changes.entries {
        let [dot] = entry
            .row
            .dots()
            .try_into()
            .ok()
            .with_context(|| format!("{} does not have one version", entry.key))?;
        match unseen.remove(&dot.unsalted()) {
            Some(due) => lags.push(Lag {
                due_s: (due - shift.start).as_secs_f32(),
                lag_ms: due.elapsed().as_secs_f32() * 1e3,
            }),
            None => ensure!(changes.reset, "{} reached the gate twice, or was never sold", entry.key),
        }
    }
    let (listed, arrived) = (changes.entries.len(), lags.len());
    ensure!(!changes.reset || listed == arrived, "a gate lists {listed} sales, but {arrived} have arrived");
    Ok(())
}
