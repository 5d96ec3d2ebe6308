//! A restore of more items than one decision freezes, and the files that it leaves.

use std::fs;
use std::os::unix::fs::MetadataExt;

use serde_json::json;

use super::{back_up, found, restore_with, wait_for_nobody};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_one_of_many_items_is_frozen_and_each_server_gets_files_of_its_own() {
    let mut cluster = Cluster::start_tuned(4, "page_bytes = 4096").await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    for scope in ["north", "tour"] {
        for shelf in 0..20 {
            let items =
                Vec::from_iter((0..500).map(|it| json!({ "item": format!("{shelf}-{it}"), "count": 1000 })));
            till.until(json!({ "op": "create_items", "scope": scope, "items": items }), json!({})).await;
            let needs = json!([{ "scope": scope, "item": format!("{shelf}-7"), "count": 3 }]);
            let spend = json!({ "op": "spend", "needs": needs, "edits": [] });
            till.until(spend, json!({ "outcome": "confirmed" })).await;
        }
    }
    till.sync().await;
    till.stop().await;
    back_up(&cluster).await;
    restore_with(&mut cluster, 4, "old", "").await;
    for server in 1..=4 {
        for file in fs::read_dir(cluster.path(&format!("data-{server}/state"))).unwrap().map(Result::unwrap) {
            assert_eq!(file.metadata().unwrap().nlink(), 1, "{file:?} is shared");
        }
    }

    found(&mut cluster, &[1, 2, 3, 4]).await;
    wait_for_nobody(&cluster).await;
    let scopes = cluster.report(4).await.unwrap().status.scopes;
    assert_eq!(Vec::from_iter(scopes.iter().map(|it| it.scope)), [south(), tour()]);
    let mut office = Staff::join(&cluster, "office", north()).await;
    for scope in ["north", "tour"] {
        for shelf in 0..20 {
            let stock = json!({ "free": 0, "held": 0, "sold": 3, "frozen": 997, "alarms": [] });
            office.until_stock(scope, &format!("{shelf}-7"), stock).await;
        }
    }
    let said = output_of(&mut cluster.command("release-frozen", "--cluster . --accept-selling-twice")).await;
    assert!(said.contains(&format!("Released {} units", 20_000 * 1000 - 40 * 3)), "{said}");
}
