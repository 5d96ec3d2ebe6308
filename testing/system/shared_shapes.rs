//! Watches that share a shape, or an id, leave each other alone.

use std::time::Duration;

use seamline_device::Shape;
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn a_shape_that_was_held_through_a_wider_one_outlasts_that_ones_unwatch() {
    let cluster = Cluster::start(3).await;
    let mut van = Staff::join(&cluster, "van", north()).await;
    van.ask(json!({ "op": "watch", "prefix": "job/" })).await;
    van.ask(json!({ "op": "commit", "edits": [{ "set": "job/today/1", "value": "open" }] })).await;
    van.sync().await;
    van.go_offline(&cluster).await;
    van.ask(json!({ "op": "watch", "prefix": "job/today/" })).await;
    van.ask(json!({ "op": "unwatch", "prefix": "job/" })).await;
    van.ask(json!({ "op": "commit", "edits": [{ "set": "job/today/2", "value": "done" }] })).await;
    let mut van = van.restart(&cluster, || {}).await;
    let read = |prefix| json!({ "op": "read", "prefixes": [{ "prefix": prefix }] });
    let rows = json!({ "rows": [{ "value": "open" }, { "value": "done" }] });
    assert_has(&van.ask(read("job/today/")).await, rows.clone());

    van.go_online(&cluster, &[1, 2, 3]).await;
    eventually("the wider shape's end", async || van.error(read("job/")).await == "not_held").await;
    assert_has(&van.ask(read("job/today/")).await, rows);
}

#[tokio::test]
async fn a_slow_watch_does_not_slow_an_earlier_one() {
    let cluster = Cluster::start(3).await;
    let gate = cluster.bare_device("gate", cluster.token("gate", north()).await).await;
    let desk = cluster.device("desk", north()).await;
    gate.watch(north(), "list/").unwrap();
    let mut list = gate.live([Shape::new(north(), "list/")]).unwrap();
    in_time("the list", list.next()).await.unwrap();
    gate.watch_every(north(), "list/", Duration::from_secs(3600)).unwrap();
    in_time("a sync", gate.sync()).await.unwrap();
    let changes = async {
        for value in 0..20 {
            desk.transact(|tx| tx.put(north(), "list/1", value.to_string())).await.unwrap();
            assert_eq!(list.next().await.unwrap().entries[0].value(), Some(value.to_string().as_bytes()));
        }
    };
    in_time("each change", changes).await;
}

#[tokio::test]
async fn a_watch_with_an_earlier_ones_id_leaves_that_ones_events() {
    let cluster = Cluster::start(3).await;
    let mut app = Staff::join(&cluster, "app", north()).await;
    for prefix in ["job/", "locker/"] {
        app.send(json!({ "id": "w", "op": "watch", "prefix": prefix, "events": true })).await;
    }
    eventually("both watches", async || {
        app.sync().await;
        app.events_like(&json!({ "watch": "w", "initial": true })) == 2
    })
    .await;
    for key in ["job/1", "locker/1"] {
        app.ask(json!({ "op": "commit", "edits": [{ "set": key, "value": "x" }] })).await;
        app.event(json!({ "watch": "w", "rows": [{ "key": key }] })).await;
    }
}

#[tokio::test]
async fn a_rejected_watch_leaves_nothing_watched() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    assert_eq!(till.error(json!({ "op": "watch_audit", "day": "fri", "stall": "a" })).await, "rejected");
    till.sync().await;
    assert_eq!(
        till.error(json!({ "op": "read", "prefixes": [{ "prefix": "order/fri/a/" }] })).await,
        "not_held"
    );
}
