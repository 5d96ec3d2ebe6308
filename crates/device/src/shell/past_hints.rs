//! Hints of what a device did in earlier runs, in which it may have had no neighbours.
//!
//! They are made from its outbox. The mesh is given none that it holds already.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::{Op, Scope, register};
use seamline_nearby::Hint;
use seamline_platform::task::yield_now;
use seamline_platform::timer::sleep;
use tokio::sync::mpsc::Receiver;

use super::hints::Nearby;
use super::shared::Shared;
use crate::Error;
use crate::io::DISK_RETRY_INTERVAL;
use crate::outbox::Queued;

/// From the scope, key and value of a register that the device wrote: its topic, if its neighbours should hear of it.
pub type TopicOf = fn(Scope, &str, &[u8]) -> Option<String>;

/// Takes one request for each channel that is joined.
pub(super) async fn publish_past(shared: Arc<Shared>, nearby: Arc<Nearby>, mut requests: Receiver<TopicOf>) {
    while let Some(topic_of) = requests.recv().await {
        while shared.all_saved().await.is_err() {
            sleep(DISK_RETRY_INTERVAL).await;
        }
        if let Err(error) = publish_groups(&shared, &nearby, topic_of).await {
            tracing::warn!(%error, "could not tell the neighbours of this device's earlier edits");
        }
    }
}

async fn publish_groups(shared: &Shared, nearby: &Nearby, topic_of: TopicOf) -> Result<(), Error> {
    let identity = shared.look(|replica| Ok::<_, Error>(replica.identity().clone()))?;
    let mut next = Some(0);
    while let Some(first) = next {
        let groups;
        (groups, next) = shared.look(|replica| replica.groups_of_earlier_runs(first))?;
        for hint in groups.iter().flat_map(|group| hints_of(group, topic_of)) {
            nearby.publish_once(identity.device, &hint);
            yield_now().await;
        }
        yield_now().await;
    }
    Ok(())
}

fn hints_of(group: &Queued, topic_of: TopicOf) -> Vec<Hint> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for edit in &group.edits {
        let Op::Write { value, .. } = &edit.op else { continue };
        let value = value.slice_ref(register::value_of(value));
        if let Some(topic) = topic_of(edit.scope, &edit.key, &value)
            && let Some(rest) = edit.key.strip_prefix(&topic)
        {
            topics.entry(topic).or_default().push((rest.to_owned(), value));
        }
    }
    topics.into_iter().map(|(topic, rows)| Hint { topic, rows }).collect()
}
